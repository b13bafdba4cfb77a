package replica

import (
	"slices"
	"time"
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
const (
	// syncSamples is how many syncs the median is taken of, so three slow ones in a row do not move it.
	syncSamples = 7
	// slowerTicks is how long a disk must be much slower than another.
	slowerTicks = 10
	// hungTicks is how long a leader's apply loop may go without finishing any entry.
	hungTicks = 20
)

// The margins are for the time that a busy node takes to notice the end of a sync.
func muchSlower(own, other time.Duration) bool    { return own > 3*other+20*time.Millisecond }
func nearlyAsQuick(own, other time.Duration) bool { return own <= 2*other+10*time.Millisecond }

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

// A diskComparison decides whether a replica's disk is too slow for it to lead.
type diskComparison struct {
	slow bool
	// slowerFor counts the ticks in a row at which the disk was much slower.
	slowerFor int
}

// tick takes the best and the usual sync time of the replica, and the usual one of its rival.
func (c *diskComparison) tick(best, usual, other time.Duration) {
	c.slowerFor++
	if !muchSlower(best, other) {
		c.slowerFor = 0
	}
	c.slow = c.slowerFor >= slowerTicks || c.slow && !nearlyAsQuick(usual, other)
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
