package replica

import (
	"slices"
	"sync/atomic"

	"github.com/millrace-io/millrace/internal/platform/lane"
	"github.com/millrace-io/millrace/internal/platform/loop"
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
	// reports has the latest of each lane; see reports.go.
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

	checkpointBytes atomic.Int64
	load            nodeLoad
	loads           laneLoads
	agreed          agreedClock
	space           freeSpace
	paces           transferPaces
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
