// Package replica runs a node's Raft groups: elections, proposals, reads,
// checkpoints, snapshots, recovery from a bad disk, and admission.
//
// Raft runs on the control loop, which never waits for a disk. One sync loop
// writes the log of all groups, with one fsync for whatever has gathered. Each
// group applies on a loop of its own, and shares one loop for checkpoints
// and another for snapshots.
package replica

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/raft/wal"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/storage/backup"
	"github.com/millrace-io/millrace/internal/storage/store"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

const (
	tick = 100 * time.Millisecond
	// retryDiskAfter spaces the attempts on a disk that is full or failing.
	retryDiskAfter = 500 * time.Millisecond
)

// Config is what a Host is handed.
type Config struct {
	Self    uint64
	Runtime loop.Runtime
	Loop    loop.Loop
	Mesh    *mesh.Mesh
	Rand    *rand.Rand
	Logger  *slog.Logger

	Log *wal.Log
	// LogLimit is the size up to which the log is kept for replicas that are slow.
	LogLimit int64
	// Dir gets a folder for each group's store.
	Dir   string
	Store store.Options
	// A store is checkpointed at least this often.
	CheckpointEvery time.Duration
	// A leader sends a patch this long after the first entry in it, or with zero none.
	WriteSetEvery time.Duration
	// ScrubEvery is the least time between two scrubs of the same files. With zero there are none.
	ScrubEvery time.Duration
	// CompareEvery is the least time between two routine comparisons of a group's replicas, and
	// AuditOneIn the share of patches whose commands the followers run. With zero there are none.
	CompareEvery time.Duration
	AuditOneIn   uint64
	// TrustDisks declares that a disk is never replaced by an older copy of itself.
	TrustDisks bool
	// FenceAfter is how long a replica may be silent before the other two fence it off, so that either
	// can recover from a reboot without it. Zero is for ever.
	FenceAfter time.Duration
	// Established says that this node leads a move's first heir, and Abandoned that it leads a
	// group that has given up a move. They are called each tick until an Arrangement has the news.
	Established, Abandoned func(move uint64)
	// PollMembers asks the other nodes for a later catalog. It returns those that may have one,
	// and whether a group's only replica must wait.
	PollMembers func() (unsure []uint64, mustWait bool)
	// Fatal stops the node.
	Fatal func(error)
}

// A GroupConfig describes one group.
type GroupConfig struct {
	ID uint64
	// Replicas are node ids. The first leads whenever it is fit to. A node that is not
	// among them is an apprentice.
	Replicas []uint64
	// Open returns the machine whose state is in the seat's store.
	Open func(Env) (StateMachine, error)
	// Preamble, if set, is the first command of each term that this replica leads.
	Preamble []byte
	Origin   Origin
	Move     Move
	// CreatePart begins the file of the group's part in a backup. Without it, the group has none.
	CreatePart func(id uint64) (*backup.Writer, error)
}

// A Host belongs to the control loop.
type Host struct {
	Config
	syncLoop, background loop.Loop
	// checkpoints writes those at a pace that snapshots could not wait behind.
	checkpoints       loop.Loop
	checkpointsQueued atomic.Int32
	// archive writes backups, to a disk that may be far away.
	archive loop.Loop
	// verifying reads whole files or ranges of rows, slowly, to look for damage.
	verifying loop.Loop

	groups []*group
	byID   map[uint64]*group
	holdings
	checkpointBytes atomic.Int64
	// The apply loops set these; see turns.go.
	crowdedUntil, burstUntil atomic.Int64
	// resigned says that the node is about to stop.
	resigned bool
	// logWasReplaced says, until the first Arrangement, that the log is not the one that this node last wrote.
	logWasReplaced bool

	turnPosted bool
	turnFunc   func()
	// What to do once the batch being written is durable, and the one after it.
	writing               bool
	afterBatch, afterNext []func()

	disk     diskWatch
	scrubber *scrubber
}

// NewHost returns a host without groups.
func NewHost(config Config) (*Host, error) {
	h := &Host{
		Config:      config,
		syncLoop:    config.Runtime.NewLoop(loop.Sync),
		background:  config.Runtime.NewLoop(loop.Background),
		checkpoints: config.Runtime.NewLoop(loop.Background),
		verifying:   config.Runtime.NewLoop(loop.Background),
		archive:     config.Runtime.NewLoop(loop.Background),
		byID:        map[uint64]*group{},
	}
	h.turnFunc = h.turn
	h.scrubber = newScrubber(h)
	h.logWasReplaced = h.Log.RolledBack() || h.Log.Damaged()
	h.markRolledBack()
	h.Mesh.HandleBytes(mesh.Raft, h.receiveRaft)
	h.Mesh.HandleBytes(mesh.WriteSet, h.receivePatch)
	mesh.Handle(h.Mesh, mesh.Probe, func(from uint64, p *wire.Probe) {
		if g := h.sharedWith(from, p.Group); g != nil {
			g.receiveProbe(from, p)
		}
	})
	mesh.Handle(h.Mesh, mesh.Chunk, func(from uint64, c *wire.Chunk) {
		if g := h.byID[c.Group]; g != nil {
			g.receiveChunk(from, c)
		}
	})
	mesh.Handle(h.Mesh, mesh.LogStream, func(from uint64, t *wire.LogStream) {
		if g := h.byID[t.Group]; g != nil {
			g.receiveTail(from, t)
		}
	})
	mesh.Handle(h.Mesh, mesh.MoveProgress, func(from uint64, s *wire.MoveProgress) {
		if g := h.byID[s.Group]; g != nil {
			g.receiveStanding(from, s)
		}
	})
	mesh.Handle(h.Mesh, mesh.Comparison, func(from uint64, c *wire.Comparison) {
		if g := h.sharedWith(from, c.Group); g != nil {
			g.comparer.receive(from, c)
		}
	})
	loop.Every(h.Loop, tick, h.tick)
	h.watchFreeSpace()
	return h, h.findStrays()
}

// sharedWith returns a group that both this node and another hold, or nil.
func (h *Host) sharedWith(node, id uint64) *group {
	if g := h.byID[id]; g != nil && slices.Contains(g.Replicas, node) {
		return g
	}
	return nil
}

// Serve answers a call, if this node leads its group.
//
// A write is taken only in the term that it names, and only if no later one of its
// caller has come first. So once the log has answered an attempt, no earlier attempt
// can still take effect, and the answer is final even if it is a refusal.
func (h *Host) Serve(call *wire.Call, reply Reply) {
	g := h.byID[call.Group]
	write := call.Kind == wire.Call_WRITE || call.Kind == wire.Call_START
	if g != nil && write {
		if call.Id <= g.latestWrites[call.Caller] {
			reply(&wire.Reply{Status: wire.Reply_NOT_YET})
			return
		}
		g.latestWrites[call.Caller] = call.Id
	}
	if g != nil && g.decision.sealed {
		reply(&wire.Reply{Status: wire.Reply_MOVED})
	} else if g != nil && g.run != nil && g.run.serving && (!write || call.Term == g.run.term) {
		g.run.serve(call, reply)
	} else if g != nil && g.run != nil && g.run.leading && g.breaker.stopped() && (call.Kind == wire.Call_PING || call.Kind == wire.Call_OVERRIDE) {
		g.run.serve(call, reply) // The operator must be able to find a leader that serves nobody else.
	} else {
		reply(&wire.Reply{Status: wire.Reply_NOT_LEADER})
	}
}

// Leader returns the node that this one takes for a group's leader, or zero.
func (h *Host) Leader(id uint64) uint64 {
	if g := h.byID[id]; g != nil && g.run != nil && !g.decision.sealed {
		return g.run.leader
	}
	return 0
}

// Archive runs f on the loop that writes backups.
func (h *Host) Archive(f func()) { h.archive.Post(f) }

// Resign has the node pass on the lead of all its groups, and take none again.
func (h *Host) Resign() { h.resigned = true }

// Status describes one replica.
type Status struct {
	Group, Term uint64
	Leading     bool
	// Trouble says why the replica is not caught up and voting, or is empty; see readiness.
	Trouble string
	// Wait is set if it cannot go on until other nodes answer or an operator steps in.
	Wait Wait
	// Delay is how long its oldest unapplied entry has waited.
	Delay time.Duration
	// Lateness is what a leader's machine last reported.
	Lateness time.Duration
	Applied  uint64
	// WriteSetApplied counts the entries for which it took the leader's rows, since it was opened.
	WriteSetEntries uint64
	// Halted says that it applies nothing because of a panic, and Panics counts those since the node started.
	Halted bool
	Panics uint64
	Store  store.Health
	// Scrubbed says that all its files have been scrubbed since the node started.
	Scrubbed bool
	Comparisons
}

// Status describes the node's replicas, by group, but for those that a move has yet to
// wake or has ended.
func (h *Host) Status() []Status {
	var all []Status
	for _, g := range h.groups {
		if g.dormant() {
			continue
		}
		s := Status{Group: g.ID, Trouble: g.unreadiness(), Store: g.vitals.Health, Lateness: time.Duration(g.applier.lateness.Load())}
		s.WriteSetEntries = g.applier.patched.Load()
		s.Trouble = cmp.Or(g.comparer.trouble(), s.Trouble, h.scrubber.trouble(g))
		s.Comparisons = g.comparer.Comparisons
		s.Halted = g.breaker.stopped()
		s.Panics = g.breaker.total
		s.Scrubbed = g.scrub.verified
		s.Wait = g.wait()
		if r := g.run; r != nil {
			s.Term = r.term
			s.Leading = r.serving
			s.Delay = r.delay()
			s.Applied = r.applied
		}
		all = append(all, s)
	}
	slices.SortFunc(all, func(a, b Status) int { return cmp.Compare(a.Group, b.Group) })
	return all
}

func (h *Host) tick() {
	for _, g := range h.groups {
		g.tick()
		g.readiness.observe(h.Runtime.Now(), g.log.Verified(), g.trouble() == "")
		g.comparer.tick()
	}
	h.scrubber.beginPassIfDue()
	h.wake()
}

// wake arranges a turn, after whatever else is already queued on the loop.
func (h *Host) wake() {
	if !h.turnPosted {
		h.turnPosted = true
		h.Loop.Post(h.turnFunc)
	}
}

// turn does what the groups' Rafts ask, then writes all their entries at once.
func (h *Host) turn() {
	for _, g := range h.groups {
		if g.run != nil {
			g.run.turn()
		}
	}
	h.turnPosted = false
	if !h.writing && h.Log.Pending() {
		h.writing = true
		h.disk.writeBegan = h.Runtime.Now()
		h.afterBatch, h.afterNext = h.afterNext, h.afterBatch
		batch := h.Log.Take()
		h.syncLoop.Post(func() { h.write(batch) })
	}
}

func (h *Host) write(batch *wal.Batch) {
	began := h.Runtime.Now()
	if err := batch.Write(); err != nil {
		h.Logger.Error("cannot write the log; trying again", "error", err)
		h.syncLoop.After(retryDiskAfter, func() { h.write(batch) })
		return
	}
	took := h.Runtime.Now() - began
	h.Loop.Post(func() {
		h.Log.Finish(batch)
		h.disk.wrote(took, h.Runtime.Now())
		// These may ask for more, which must then wait behind them.
		for i := 0; i < len(h.afterBatch); i++ {
			h.afterBatch[i]()
		}
		clear(h.afterBatch)
		h.writing = false
		h.afterBatch = h.afterBatch[:0]
		h.wake()
	})
}

// afterSync runs f once all that has been given to the log so far is durable.
func (h *Host) afterSync(f func()) {
	switch {
	case h.Log.Pending():
		h.afterNext = append(h.afterNext, f)
		h.wake()
	case h.writing:
		h.afterBatch = append(h.afterBatch, f)
	default:
		f()
	}
}

// Close releases the node's files. The loops must have stopped.
func (h *Host) Close() {
	for _, g := range slices.Concat(h.groups, h.leaving) {
		g.applier.close()
		if f := g.transfers.fetched; f != nil && f.staged != nil {
			f.staged.Abort()
		}
		if g.seeding != nil {
			g.seeding.abort()
		}
	}
}
