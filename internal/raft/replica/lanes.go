package replica

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/platform/lane"
	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/raft/leadership"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// Lanes.
//
// The problem: one loop cannot run the Raft groups of a node with many cores.
//
// The invariant: while a node runs, each group is in one lane, and only that lane touches its replica, its log or its files.
//
// So each lane has a Host. A group's lane follows from its stripe, which never changes. Hosts reach each other and the
// control loop only by posting, so a lane that is behind holds up none of the others' groups. Within one lane such a post is a plain call.

// Hosts is all of a node's replicas, as the rest of the node sees them. It belongs to the control loop, except where a method says otherwise.
type Hosts struct {
	common
	count  lane.Count
	stripe func(group uint64) lane.Stripe
	lanes  []*Host

	wanted Arrangement
	// strays are the groups that an earlier run of the node left on the disk, and that no Arrangement has covered yet.
	strays []uint64
	// reports has the latest of each lane.
	reports []laneReport
}

// common is what the lanes share, because it bounds or describes the whole node. It is safe on any loop.
type common struct {
	background loop.Loop
	// checkpoints are paced, and so are too slow to share with the snapshots on background.
	checkpoints checkpointWriters
	// archives write backups, to a disk that may be far away.
	archives []loop.Loop
	// verifying reads whole files or ranges of rows, slowly, to look for damage.
	verifying loop.Loop
	readers   *readers

	checkpointBytes             atomic.Int64
	load                        nodeLoad
	spare, moveTime, repairTime loop.SpareTime
	loads                       laneLoads
	agreed                      agreedClock
	space                       freeSpace
	paces                       transferPaces
	// noRoom is set when a snapshot does not fit.
	noRoom          roomBackoff
	snapshotRepeats atomic.Uint64
}

// NewHosts returns hosts without groups. It takes a Config for each lane, in the order of their ids. These differ only
// in their loop and in what belongs to that. stripe must be safe on any loop.
func NewHosts(count lane.Count, stripe func(group uint64) lane.Stripe, configs []Config) (*Hosts, error) {
	control := configs[0]
	runtime := control.Runtime
	hs := &Hosts{count: max(1, count), stripe: stripe, reports: make([]laneReport, len(configs))}
	hs.background = runtime.NewLoop(loop.Background)
	hs.checkpoints = newCheckpointWriters(runtime, max(1, control.CheckpointLoops))
	hs.verifying = runtime.NewLoop(loop.Background)
	for range 1 + control.Cores/coresPerArchiveLoop {
		hs.archives = append(hs.archives, runtime.NewLoop(loop.Background))
	}
	hs.readers = newReaders(runtime)
	hs.load.runtime = runtime
	hs.spare = loop.SpareTime{Runtime: runtime, Cores: control.Cores}
	hs.moveTime = loop.SpareTime{Runtime: runtime, Cores: control.Cores, LeastShare: moveShare}
	hs.repairTime = loop.SpareTime{Runtime: runtime, Cores: control.Cores, LeastShare: repairShare}
	hs.paces.bySource = map[uint64]*transferPace{}
	for id, config := range configs {
		hs.lanes = append(hs.lanes, newHost(hs, lane.ID(id), config))
	}
	hs.Control().watchFreeSpace()
	return hs, hs.findStrays()
}

// Control returns the host of the control loop, which has the node's replica of the catalog.
func (hs *Hosts) Control() *Host { return hs.lanes[0] }

// Lane returns the host of a lane, for use on that lane. It is safe on any loop.
func (hs *Hosts) Lane(id lane.ID) *Host { return hs.lanes[id] }

func (hs *Hosts) of(group uint64) *Host { return hs.lanes[hs.count.Of(hs.stripe(group))] }

// On runs f on the lane of a group. That has taken every Arrangement so far.
func (hs *Hosts) On(group uint64, f func(*Host)) { hs.Control().visit(hs.of(group), f) }

// Each runs f on every lane.
func (hs *Hosts) Each(f func(*Host)) {
	for _, h := range hs.lanes {
		hs.Control().visit(h, f)
	}
}

// Gather asks every lane, and passes their answers to done on the control loop.
func Gather[T any](hs *Hosts, ask func(*Host) T, done func([]T)) {
	gatherLater(hs, func(h *Host, answer func(T)) { answer(ask(h)) }, done)
}

// gatherLater is Gather for a question that a lane answers once, at any time.
func gatherLater[T any](hs *Hosts, ask func(h *Host, answer func(T)), done func([]T)) {
	answers := make([]T, len(hs.lanes))
	open := len(answers)
	hs.Each(func(h *Host) {
		ask(h, func(answer T) {
			h.OnControl(func() {
				answers[h.lane] = answer
				open--
				if open == 0 {
					done(answers)
				}
			})
		})
	})
}

// Lane returns the lane of the host. It is safe on any loop.
func (h *Host) Lane() lane.ID { return h.lane }

// visit runs f on the lane of another host, or at once if that is this one.
func (h *Host) visit(other *Host, f func(*Host)) {
	if other == h {
		f(h)
	} else {
		other.Loop.Post(func() { f(other) })
	}
}

// OnControl runs f on the control loop, and at once if that is this lane.
func (h *Host) OnControl(f func()) { h.visit(h.hosts.Control(), func(*Host) { f() }) }

// askControl has the control loop answer a question, and passes that to done on the asking lane. Any Arrangement
// that the control loop had by then has reached the lane first.
func askControl[T any](h *Host, question func() T, done func(T)) {
	h.OnControl(func() {
		answer := question()
		h.hosts.Control().visit(h, func(*Host) { done(answer) })
	})
}

// AfterSync runs f once the log has recorded the replicas that have been arranged so far.
func (hs *Hosts) AfterSync(f func()) {
	gatherLater(hs, func(h *Host, answer func(struct{})) { h.afterSync(func() { answer(struct{}{}) }) }, func([]struct{}) { f() })
}

// Archive runs f on a loop that writes backups, which is always the same one. It is safe on any loop.
func (hs *Hosts) Archive(f func()) { hs.archives[0].Post(f) }

// Close releases the node's files. The loops must have stopped.
func (hs *Hosts) Close() {
	for _, h := range hs.lanes {
		for _, r := range slices.Concat(h.replicas, h.holdings.leaving) {
			r.applier.close()
			r.fetcher.suspend()
			if r.restorer.active() {
				r.restorer.attempt.abort()
			}
		}
	}
}

// The control loop never waits for a lane to describe the node. Each other lane sends it a report at every tick instead. So
// what is read from those is about a tick old, and must be something that stays true or that decides nothing about safety.

// staleAfter is how long a lane may be without a tick before the node is not ready.
const staleAfter = time.Second

// A laneReport describes the replicas of one lane.
type laneReport struct {
	at       time.Duration
	replicas []replicaReport
	// verifiedArbiters are the groups whose arbiters on the lane have had their testimony.
	verifiedArbiters []uint64
	Scrubbed
}

type replicaReport struct {
	// Status has only its Group if the replica is dormant.
	Status
	dormant, trusted, upgraded bool
	members, recognizedBy      []uint64
	// loggedTime is logClock.logged.
	loggedTime int64
}

func (h *Host) report() laneReport {
	report := laneReport{at: h.Runtime.Now(), verifiedArbiters: h.verifiedArbiters(), Scrubbed: h.scrubber.Scrubbed}
	for _, r := range h.replicas {
		report.replicas = append(report.replicas, replicaReport{
			Status: h.StatusOf(r.ID), dormant: r.dormant(), trusted: h.Verified(r.ID), members: r.Replicas, loggedTime: r.clock.logged,
			recognizedBy: slices.Clone(h.recognizedBy(r.ID)), upgraded: r.controlState.GetClusterVersion() >= record.ClusterVersion,
		})
	}
	return report
}

// SendReport renews what the control loop knows of this lane.
func (h *Host) SendReport() {
	if h != h.hosts.Control() {
		report := h.report()
		h.OnControl(func() { h.hosts.reports[h.lane] = report })
	}
}

// reported returns the replicas of all lanes, in the order of their groups. One that its lane has yet to report counts as being opened.
func (hs *Hosts) reported() (all []replicaReport) {
	hs.reports[0] = hs.Control().report()
	for _, lane := range hs.reports {
		for _, r := range lane.replicas {
			if r.Trouble == "" && hs.reports[0].at-lane.at > staleAfter {
				r.Trouble = "the loop that runs it is held up"
			}
			all = append(all, r)
		}
	}
	for _, g := range hs.wanted.Groups {
		if hs.of(g.ID) != hs.Control() && !slices.ContainsFunc(all, func(r replicaReport) bool { return r.Group == g.ID }) {
			isObserver := !slices.Contains(g.Replicas, hs.Control().Self)
			all = append(all, replicaReport{Status: Status{Group: g.ID, Trouble: OpeningItsStore}, dormant: isObserver || g.Origin.Pending && g.Origin.Fresh})
		}
	}
	slices.SortFunc(all, func(a, b replicaReport) int { return cmp.Compare(a.Group, b.Group) })
	return all
}

// Status describes the node's replicas in the order of their groups. It leaves out observers, sealed
// replicas, and successors whose parent is still in charge.
func (hs *Hosts) Status() (all []Status) {
	for _, r := range hs.reported() {
		if !r.dormant {
			all = append(all, r.Status)
		}
	}
	return all
}

// AllVerified reports whether the node trusts each replica of its Arrangement, and none has ended.
func (hs *Hosts) AllVerified() bool {
	all := hs.reported()
	return !slices.ContainsFunc(hs.wanted.Groups, func(g GroupConfig) bool {
		return !slices.ContainsFunc(all, func(r replicaReport) bool { return r.Group == g.ID && r.trusted })
	})
}

// Upgraded returns the groups whose rows on this node are from their seal for an upgrade, or later.
func (hs *Hosts) Upgraded() (groups []uint64) {
	for _, r := range hs.reported() {
		if r.upgraded {
			groups = append(groups, r.Group)
		}
	}
	return groups
}

// RecognizedBy returns the peers that have vouched for the incarnation of a replica; see Host.recognizedBy.
func (hs *Hosts) RecognizedBy(group uint64) []uint64 {
	h := hs.of(group)
	if h == hs.Control() {
		return h.recognizedBy(group)
	}
	for _, r := range hs.reports[h.lane].replicas {
		if r.Group == group {
			return r.recognizedBy
		}
	}
	return nil
}

// Scrubbed returns the counts of all lanes.
func (hs *Hosts) Scrubbed() Scrubbed {
	sum := hs.Control().scrubber.Scrubbed
	for _, lane := range hs.reports[1:] {
		sum.ScrubbedBytes += lane.ScrubbedBytes
		sum.DamagedFiles += lane.DamagedFiles
	}
	return sum
}

// SnapshotRepeats counts the snapshots that were fetched because the one before had not brought a replica up to date.
func (hs *Hosts) SnapshotRepeats() uint64 { return hs.snapshotRepeats.Load() }

// loggedTime returns the latest time in the node's logs of the groups that mostly have their replicas on some nodes.
func (hs *Hosts) loggedTime(nodes []uint64) (latest int64) {
	note := func(members []uint64, logged int64) {
		shared := 0
		for _, node := range members {
			if slices.Contains(nodes, node) {
				shared++
			}
		}
		if shared > len(members)/2 {
			latest = max(latest, logged)
		}
	}
	for _, r := range hs.Control().replicas {
		note(r.Replicas, r.clock.logged)
	}
	for _, lane := range hs.reports[1:] {
		for _, r := range lane.replicas {
			note(r.members, r.loggedTime)
		}
	}
	return latest
}

// A laneLoad is what one or more lanes ask of the node's cores, memory and links. A lane decides by its own as of now, and
// by that of the others as of their last ticks. So a node behaves alike however many lanes it has.
type laneLoad struct {
	leadership.Load
	// slowFollowers are those for which its leaders refuse starts. Lanes share the slice, so it is never changed.
	slowFollowers []flow.SlowFollower
	// ledSlots is how many slots it would lead after the loss of a machine, which is twice its share.
	ledSlots    float64
	storedBytes uint64
	// digesting counts the replicas that are hashing many rows.
	digesting int
	streaming bool
}

func (l *laneLoad) add(more laneLoad) {
	l.Load.Add(more.Load)
	l.slowFollowers = slices.Concat(l.slowFollowers, more.slowFollowers)
	l.ledSlots += more.ledSlots
	l.storedBytes += more.storedBytes
	l.digesting += more.digesting
	l.streaming = l.streaming || more.streaming
}

// laneLoads has the latest of each lane.
type laneLoads struct {
	mu sync.Mutex
	of [lane.Most + 1]laneLoad
}

func (h *Host) ownLoad() laneLoad {
	l := laneLoad{Load: h.machine.Load(), streaming: h.Mesh.Streaming()}
	now := h.Runtime.Now()
	for _, r := range h.replicas {
		rn := r.node
		if r.classifier != nil && rn != nil && rn.leading {
			l.slowFollowers = rn.leadership.proposals.scheduler.AppendSlowFollowers(l.slowFollowers, now)
		}
		if r.classifier != nil && rn != nil && r.Move.ID == 0 {
			l.ledSlots += float64(r.Slots) * min(1, 2/float64(len(r.Replicas)))
		}
		if now < time.Duration(r.applier.digestsUntil.Load()) {
			l.digesting++
		}
		l.storedBytes += r.vitals.DiskBytes
	}
	return l
}

// exchangeLoad runs at each tick.
func (h *Host) exchangeLoad() {
	if len(h.hosts.lanes) == 1 {
		return
	}
	own := h.ownLoad()
	h.loads.mu.Lock()
	defer h.loads.mu.Unlock()
	h.loads.of[h.lane] = own
	h.otherLanes = laneLoad{}
	for id, load := range h.loads.of[:len(h.hosts.lanes)] {
		if lane.ID(id) != h.lane {
			h.otherLanes.add(load)
		}
	}
}

func (h *Host) wholeLoad() laneLoad {
	l := h.ownLoad()
	l.add(h.otherLanes)
	return l
}

// leadersPerCore returns how many shards of some size would share a core after the loss of a machine. Load comes in
// proportion to the slots, so a small piece from a split takes little from a large shard.
func (h *Host) leadersPerCore(slots uint32) float64 {
	return max(1, h.wholeLoad().ledSlots/float64(max(1, slots))/float64(max(1, h.Cores)))
}

func (h *Host) storesOutgrowMemory() bool {
	return h.WarmStores > 0 && h.wholeLoad().storedBytes > h.WarmStores
}

// hasCoreToDigest reports whether fewer replicas than cores are hashing many rows.
func (h *Host) hasCoreToDigest() bool { return h.wholeLoad().digesting < max(1, h.Cores) }

// isStreaming reports whether the node is sending a large message, which delays what any lane sends.
func (h *Host) isStreaming() bool { return h.otherLanes.streaming || h.Mesh.Streaming() }
