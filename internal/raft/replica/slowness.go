package replica

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// Telling a slow node from a busy group.
//
// The problem: a leader applies an entry only once its own disk has it, so one slow disk delays the whole
// group for as long as it leads. But no fixed time tells a slow disk from a usual one. And where the delay
// comes from the load, or all disks are alike, a new leader would only have the same trouble.
//
// The invariant: the lead moves for slowness only to a replica that is clearly quicker.
//
// The steps:
//
//  1. Each node keeps the median of its last syncs, and sends it with every Raft message.
//  2. A leader compares itself with its quickest follower, and a follower with its leader. One whose every sync
//     has been much slower for a whole second is unfit to lead. A node that is short of processor time
//     notices many syncs late, but not all, so that does not count.
//  3. It is fit again once it is nearly as quick. The gap between the two thresholds keeps a disk on the
//     edge from passing the lead to and fro.
//
// Slow links are judged in the same way, by a replica's reach: its shortest round trip to another replica of
// the group, which is what each commit would take if it led. Heartbeats pass such links without a gap, so no
// election timer notices them.
const (
	// syncSamples is how many syncs the median is taken of, so three slow ones in a row do not move it.
	syncSamples = 7
	// slowerTicks is how long a replica must be much slower than another.
	slowerTicks = 10
	// fewestSlowerTicks is how many ticks must have seen that, if the node was too seldom awake for more.
	fewestSlowerTicks = 3
	// hungTicks is how long a leader's apply loop may go without finishing any entry.
	hungTicks = 20
	// distantReach is the shortest reach that can make a replica unfit.
	distantReach = 250 * time.Millisecond
)

// The margins are for the time that a busy node takes to notice the end of a sync.
func muchSlower(own, other time.Duration) bool    { return own > 3*other+20*time.Millisecond }
func nearlyAsQuick(own, other time.Duration) bool { return own <= 2*other+10*time.Millisecond }

// The margins are wide, because a node that is short of processor time also reads its frames late.
// Smaller differences are left to relief.go, which takes the load into account.
func muchFarther(own, other time.Duration) bool  { return own > 3*other+distantReach }
func nearlyAsNear(own, other time.Duration) bool { return own <= 2*other+distantReach/2 }

// recentSyncs summarizes the latest sync times.
type recentSyncs struct {
	samples [syncSamples]time.Duration
	count   int
	median  time.Duration
	// quickest is the least since the last tick, counting the last one before that tick.
	quickest, last time.Duration
}

func (m *recentSyncs) add(took time.Duration) {
	m.samples[m.count%syncSamples] = took
	m.count++
	m.last = took
	m.quickest = min(m.quickest, took)
	sorted := m.samples
	taken := sorted[:min(m.count, syncSamples)]
	slices.Sort(taken)
	m.median = taken[len(taken)/2]
}

func (m *recentSyncs) endTick() { m.quickest = m.last }

// A comparison decides whether a replica is too slow to lead, beside its rival.
type comparison struct {
	slow bool
	// slowerFor counts the ticks in a row at which it was much slower.
	slowerFor int
}

func (c *comparison) judge(muchSlower, nearlyAsQuick bool) {
	c.slowerFor++
	if !muchSlower {
		c.slowerFor = 0
	}
	c.slow = c.slowerFor >= slowerTicks || c.slow && !nearlyAsQuick
}

type diskComparison struct{ comparison }

// tick takes the best and the usual sync time of the replica, and the usual one of its rival.
func (c *diskComparison) tick(best, usual, other time.Duration) {
	c.judge(muchSlower(best, other), nearlyAsQuick(usual, other))
}

// A reachComparison goes by the time as well, because a node that stutters has few ticks.
type reachComparison struct {
	comparison
	// fartherSince is the first of the ticks in a row at which the replica was much farther.
	fartherSince time.Duration
}

func (c *reachComparison) tick(own, other, now time.Duration) {
	c.judge(muchFarther(own, other), nearlyAsNear(own, other))
	if c.slowerFor == 1 {
		c.fartherSince = now
	}
	c.slow = c.slow || c.slowerFor >= fewestSlowerTicks && now-c.fartherSince >= slowerTicks*tick
}

// unknownReach is that of a replica which has lately timed no round trip to another.
const unknownReach = time.Hour

// measureReach runs at each tick.
func (rn *raftNode) measureReach() {
	h := rn.host
	rn.reach = unknownReach
	for _, id := range rn.replica.Replicas {
		if roundTrip, known := h.Mesh.RoundTrip(id); known && !rn.replica.recovery.Fences(id) {
			rn.reach = min(rn.reach, roundTrip)
		}
	}
	if rn.leading || rn.reach < distantReach || rn.reach == unknownReach {
		return
	}
	// Two followers may have nothing to say to each other, and then do not know how near they are.
	for _, id := range rn.replica.others() {
		if id != rn.leader {
			h.Mesh.Send(id, mesh.Probe, mesh.Immediate, &wire.Probe{Group: rn.replica.ID})
		}
	}
}

// commitLinkDelay is how long each commit takes for the distance alone. A short reach does not count, because
// it may come from the load.
func (rn *raftNode) commitLinkDelay() time.Duration {
	if rn.reach < distantReach || rn.reach == unknownReach {
		return 0
	}
	return rn.reach
}

// A hangDetector tells an apply loop that has stopped from one that has much to do.
type hangDetector struct {
	lastApplied uint64
	ticks       int
}

func (d *hangDetector) tick(hasWork bool, applied uint64) {
	d.ticks++
	if !hasWork || applied != d.lastApplied {
		d.ticks = 0
	}
	d.lastApplied = applied
}

func (d *hangDetector) hung() bool { return d.ticks > hungTicks }
