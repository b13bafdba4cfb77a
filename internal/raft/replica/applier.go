package replica

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/storage/store"
)

const (
	upkeepEvery = time.Second
	// backedUpFactor is how many checkpoints' worth may gather in memory before
	// starts are refused.
	backedUpFactor = 3
)

// An applier is the half of a replica that lives on its apply loop: the store and
// the machine. It is the machine's Seat, and also the Loop that guards it.
type applier struct {
	group *group
	host  *Host

	store    *store.Store
	machine  StateMachine
	closed   bool
	leading  bool
	applied  store.Position
	decision decision
	noted    *record.ControlEntry
	capture  *capture
	scratch  [][]byte
	// The entry being applied: when it was handed over, and giveWay if there is no hurry.
	handed  time.Duration
	giveWay func()
	patching
	// digesting says that a span is being hashed for a comparison.
	digesting bool
	// wasInstalling says that flagInstalling was set when the replica was opened.
	wasInstalling bool
	// applyingIndex is the entry that the machine is applying, or zero. See halt.go and override.go.
	applyingIndex  uint64
	knownOverrides []override
	gate           gatedLoop

	checkpointing  bool
	checkpointDue  time.Duration
	checkpointSpan time.Duration

	// Shared with the control loop.
	hurry       atomic.Bool
	clockOffset atomic.Int64
	lateness    atomic.Int64
	patched     atomic.Uint64
	rank        atomic.Int32
}

type committedEntry struct {
	*raftpb.Entry
	replies []Reply
	// lead marks the first entry of a term that this replica leads.
	lead bool
}

func newApplier(g *group) *applier {
	// A node's replicas would otherwise all checkpoint in the same moment.
	every := g.host.CheckpointEvery
	a := &applier{group: g, host: g.host, checkpointSpan: every*3/4 + time.Duration(g.host.Rand.Int64N(int64(every/2)))}
	a.clockOffset.Store(g.host.Runtime.Wall().UnixMilli() - g.host.Runtime.Now().Milliseconds())
	a.adoptOverrides()
	return a
}

func (a *applier) Loop() loop.Loop                { return &a.gate }
func (a *applier) Store() *store.Store            { return a.store }
func (a *applier) ReportLateness(d time.Duration) { a.lateness.Store(int64(d)) }

func (a *applier) Now() int64 { return a.host.Runtime.Now().Milliseconds() + a.clockOffset.Load() }

func (a *applier) BackedUp() bool {
	return a.store.DirtyBytes() > backedUpFactor*int(a.host.checkpointBytes.Load())
}

func (a *applier) NearlyFull() bool { return a.host.disk.nearlyFull.Load() }

func (a *applier) Post(f func()) { a.group.applyLoop.Post(func() { a.guard(f) }) }

func (a *applier) After(d time.Duration, f func()) { a.group.applyLoop.After(d, func() { a.guard(f) }) }

func (a *applier) guard(f func()) {
	if a.closed {
		return
	}
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case store.Failure:
			a.fail(cause.Err)
		default:
			a.panicked(cause)
		}
	}()
	f()
}

func (a *applier) fail(err error) {
	a.stopLeading()
	a.closed = true
	a.tell(func(g *group) { g.recover(err) })
}

// tell runs f on the control loop, unless the replica has been reopened by then.
func (a *applier) tell(f func(*group)) {
	a.host.Loop.Post(func() {
		if a.group.applier == a && !a.group.removed {
			f(a.group)
		}
	})
}

func (a *applier) Propose(command []byte, reply Reply) {
	back := func(r *wire.Reply) { a.Post(func() { reply(r) }) }
	a.tell(func(g *group) {
		if g.run != nil && g.run.serving {
			g.run.enqueue(command, back)
		} else {
			back(&wire.Reply{Status: wire.Reply_NOT_LEADER})
		}
	})
}

func (a *applier) open(between func() error) {
	var err error
	if between != nil {
		err = between()
	}
	if err == nil {
		between = nil
		a.store, err = store.Open(a.group.dir, a.host.Store)
	}
	switch {
	case errors.Is(err, store.ErrCorrupt):
		a.fail(err)
	case errors.Is(err, store.ErrFormat):
		a.host.Fatal(err)
	case err != nil:
		a.group.logger.Error("cannot open the store; trying again", "error", err)
		a.After(retryDiskAfter, func() { a.open(between) })
	default:
		a.guard(a.openMachine)
	}
}

func (a *applier) openMachine() {
	var err error
	err = a.loadNote()
	if err == nil {
		a.machine, err = a.group.Open(a)
	}
	if err != nil {
		a.host.Fatal(fmt.Errorf("group %d: %w", a.group.ID, err))
		return
	}
	a.wasInstalling = a.flagged(flagInstalling)
	a.applied = a.store.Durable()
	a.checkpointDue = a.host.Runtime.Now() + a.checkpointSpan
	loop.Every(a, upkeepEvery, a.upkeep)
	a.loadDecision()
	covered := a.findCovered()
	at := a.applied
	decided := a.decision
	a.tell(func(g *group) {
		g.durable = at
		g.decision = decided
		g.covered = covered
		g.coveredTo = max(g.coveredTo, at.Index)
		g.coverNoted = covered != 0
		g.then(g.square)
	})
}

// close runs on the apply loop, or after it has stopped.
func (a *applier) close() {
	a.closed = true
	a.releaseCapture()
	if a.store != nil {
		_ = a.store.Close() // All that matters is in the log.
		a.store = nil
	}
}

func (a *applier) apply(entries []committedEntry, done func()) {
	handed := a.host.Runtime.Now()
	a.Post(func() {
		for _, e := range entries {
			a.inTurn(handed, func() { a.applyCommitted(e) })
			if a.closed {
				return
			}
		}
		a.tell(func(*group) { done() })
		a.checkpointIfFull()
	})
}

func (a *applier) applyCommitted(e committedEntry) {
	if a.decision.sealed {
		fail(e.replies, wire.Reply_MOVED)
		return
	}
	a.applyingIndex = e.GetIndex()
	a.runOverridesBefore(e.GetIndex())
	err := a.applyEntry(e)
	a.applyingIndex = 0
	if err != nil {
		a.closed = true
		a.host.Fatal(err)
		return
	}
	a.applied = store.Position{Index: e.GetIndex(), Term: e.GetTerm()}
	a.tendPatch(e.Entry)
	if e.lead && !a.decision.sealed {
		a.machine.Lead()
		a.leading = true
		a.beginPatches()
	}
}

func (a *applier) applyEntry(e committedEntry) error {
	switch {
	case len(e.Data) == 0:
	case e.Data[0] == decisionFormat:
		a.decide(e.Data)
	case e.Data[0] == comparisonFormat:
		a.applyComparison(e.Entry)
	case e.Data[0] == overrideFormat:
		a.applyOverride(e.Entry)
	case e.Data[0] == noteFormat:
		return a.applyNote(e.Data[1:])
	default:
		at, commands, err := decodeEntry(e.Data, a.scratch[:0])
		if err != nil {
			return err
		}
		a.machine.Apply(at, commands, e.replies)
		a.scratch = commands
	}
	return nil
}

func (a *applier) follow() { a.Post(a.stopLeading) }

func (a *applier) stopLeading() {
	if a.leading {
		a.leading = false
		a.lateness.Store(0)
		a.endPatches()
		a.machine.Follow()
	}
}

func (a *applier) query(queries []query) {
	a.Post(func() {
		for _, q := range queries {
			if a.decision.sealed {
				q.reply(&wire.Reply{Status: wire.Reply_MOVED})
			} else {
				a.machine.Query(q.call, q.reply)
			}
		}
	})
}

func (a *applier) upkeep() {
	a.store.Idle()
	now := vitals{a.store.Health(), a.BackedUp()}
	if now.Err != nil {
		a.fail(now.Err)
		return
	}
	a.tell(func(g *group) { g.vitals = now })
	a.checkpointIfDue()
}

var errNotRunning = errors.New("this node has no running replica of that shard")

// Visit has f called with the machine of this node's replica of a group, on its loop.
func (h *Host) Visit(id uint64, f func(StateMachine)) error {
	g := h.byID[id]
	if g == nil || g.run == nil {
		return errNotRunning
	}
	a := g.applier
	a.Post(func() { f(a.machine) })
	return nil
}

// Digest hashes the state of this node's replica of a group, and calls done on
// another loop. Replicas that have applied the same index have the same digest.
func (h *Host) Digest(id uint64, done func(applied, digest uint64, err error)) {
	g := h.byID[id]
	if g == nil || g.run == nil {
		done(0, 0, errNotRunning)
		return
	}
	a := g.applier
	a.Post(func() {
		applied := a.applied.Index
		compute := a.store.Digest()
		h.background.Post(func() {
			digest, err := compute()
			done(applied, digest, err)
		})
	})
}
