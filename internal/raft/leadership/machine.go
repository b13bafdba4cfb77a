package leadership

import "time"

const (
	// The election timeout is how many ticks of silence make a follower campaign. It is the shortest on a calm machine.
	minElectionTimeout, maxElectionTimeout = 4, 10
	// latenessFadeTicks is the time in which the memory of a hiccup fades to about a third.
	latenessFadeTicks = 200
	// workTicks is the time over which work is averaged.
	workTicks = 10
)

// A Machine is what the electors of one lane have in common. Its figures count those of the node's other lanes too.
type Machine struct {
	// now is the time of the last tick, and elapsed the time between that and the one before.
	now, elapsed time.Duration
	// lateTick and lateLeader are the longest that a tick and a leader's message have lately been late.
	lateTick, lateLeader recentLateness
	// wakingUntil is a while after a tick that was later than the election timeout.
	wakingUntil time.Duration
	cores       uint64
	// work is that of all the groups that the node leads, in each tick, and held that of all that it holds.
	work, held uint64
	// busy is the time that its leaders took in each tick, for each core.
	busy time.Duration
	// next sums up this lane's part of those for the next tick.
	next Load
	// power and nodeBusy are as in Standing. busyInAll is the last Reading's.
	power     uint64
	nodeBusy  float64
	busyInAll time.Duration
	// reliefs counts the leads that the node has passed on, and othersReliefs is the other lanes' part of that.
	reliefs, othersReliefs int
}

// A Reading is what a node knows of its machine at a tick.
type Reading struct {
	Cores int
	// Speed is how much work each core could lately do, by a measure that does not depend on the load.
	Speed float64
	// Busy is for how long the node has had work since its start, as the mean over its cores.
	Busy time.Duration
}

// A Load is what some lanes add to a node's figures.
type Load struct {
	work, held uint64
	busy       time.Duration
	reliefs    int
}

// Add adds the load of another lane.
func (l *Load) Add(more Load) {
	*l = Load{l.work + more.work, l.held + more.held, l.busy + more.busy, l.reliefs + more.reliefs}
}

// Load returns that of the machine's own electors.
func (m *Machine) Load() Load {
	return Load{m.next.work, m.next.held, m.next.busy, m.reliefs - m.othersReliefs}
}

// Tick is called before the electors' ticks, with the latest load of the node's other lanes.
func (m *Machine) Tick(now time.Duration, r Reading, others Load) {
	m.elapsed = Tick
	if m.cores != 0 {
		m.elapsed = max(Tick, now-m.now)
	}
	m.now = now
	m.cores = uint64(max(1, r.Cores))
	m.lateTick.fade()
	m.lateLeader.fade()
	m.lateTick.note(m.lateness())
	if m.elapsed > minElectionTimeout*Tick {
		m.wakingUntil = now + minElectionTimeout*Tick
	}
	m.work = m.next.work + others.work
	m.held = m.next.held + others.held
	m.busy = m.next.busy + others.busy
	m.next = Load{}
	m.reliefs += others.reliefs - m.othersReliefs
	m.othersReliefs = others.reliefs
	m.power = uint64(r.Speed * float64(m.cores))
	m.nodeBusy += (float64(r.Busy-m.busyInAll)/float64(m.elapsed) - m.nodeBusy) / workTicks
	m.busyInAll = r.Busy
}

// isLoaded reports whether the node's leaders do enough to matter.
func (m *Machine) isLoaded() bool { return m.busy > Tick/20 }

// lateness is how long the node was held up before the last tick.
func (m *Machine) lateness() time.Duration { return m.elapsed - Tick }

// electionTimeout is longer where silences are usual, as on a busy host.
func (m *Machine) electionTimeout() int { return max(m.lateTick, m.lateLeader).electionTimeout() }

// A recentLateness is the fading memory of something that was late.
type recentLateness time.Duration

func (h *recentLateness) note(late time.Duration) {
	*h = max(*h, recentLateness(min(late, maxElectionTimeout*Tick/2)))
}

func (h *recentLateness) fade() { *h -= *h / latenessFadeTicks }

func (h recentLateness) electionTimeout() int {
	return min(max(minElectionTimeout, 3+ticksIn(3*time.Duration(h))), maxElectionTimeout)
}
