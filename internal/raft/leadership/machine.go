package leadership

import "time"

const (
	// The election timeout is how many ticks of silence make a follower campaign. It is the shortest on a calm machine.
	minElectionTimeout, maxElectionTimeout = 4, 10
	// latenessFadeTicks is the time in which the memory of a hiccup fades to about a third.
	latenessFadeTicks = 200
	// workTicks is the time over which work is averaged.
	workTicks = 10
	// paceWork is the amount of work by which the speeds of machines are compared.
	paceWork = 1000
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
	// work is that of all the electors, in each tick and for each core, and busy the time that it took.
	work, nextWork uint64
	busy, nextBusy time.Duration
	pace, backlog  time.Duration
	// reliefs counts the leads that the node has passed on for being slow.
	reliefs int
	// relievedUntil is a while after the last of those.
	relievedUntil time.Duration
	// ownBacklog is this lane's part of backlog, and othersReliefs the other lanes' part of reliefs.
	ownBacklog    time.Duration
	othersReliefs int
}

// A Load is what some lanes add to a node's figures.
type Load struct {
	work          uint64
	busy, backlog time.Duration
	reliefs       int
}

// Add adds the load of another lane.
func (l *Load) Add(more Load) {
	*l = Load{l.work + more.work, l.busy + more.busy, max(l.backlog, more.backlog), l.reliefs + more.reliefs}
}

// Load returns that of the machine's own electors.
func (m *Machine) Load() Load {
	return Load{m.nextWork, m.nextBusy, m.ownBacklog, m.reliefs - m.othersReliefs}
}

// Tick is called before the electors' ticks, with the latest load of the node's other lanes.
func (m *Machine) Tick(now time.Duration, cores int, others Load) {
	m.elapsed = Tick
	if m.cores != 0 {
		m.elapsed = max(Tick, now-m.now)
	}
	m.now = now
	m.cores = uint64(max(1, cores))
	m.lateTick.fade()
	m.lateLeader.fade()
	m.lateTick.note(m.lateness())
	if m.elapsed > minElectionTimeout*Tick {
		m.wakingUntil = now + minElectionTimeout*Tick
	}
	m.ownBacklog -= m.ownBacklog / worstTicks
	m.backlog = max(m.ownBacklog, others.backlog)
	m.work = m.nextWork + others.work
	m.busy = m.nextBusy + others.busy
	m.nextWork = 0
	m.nextBusy = 0
	m.relieve(others.reliefs - m.othersReliefs)
	m.othersReliefs = others.reliefs
	if m.isLoaded() && m.work > 0 {
		m.pace = m.busy * paceWork / time.Duration(m.work)
	}
}

func (m *Machine) relieve(leads int) {
	m.reliefs += leads
	if leads > 0 {
		m.relievedUntil = m.now + loadedRest
	}
}

// isFarSlowerThan reports whether the node took over twice as long as a rival's for the same work, when each was last loaded.
func (m *Machine) isFarSlowerThan(rival Peer) bool { return rival.Pace > 0 && m.pace > 2*rival.Pace }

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
