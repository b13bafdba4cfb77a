package leadership

import "time"

const (
	// Patience is how many ticks of silence make a follower campaign. It is the shortest on a calm machine.
	shortestPatience, longestPatience = 4, 10
	// hiccupTicks is the time in which the memory of a hiccup fades to about a third.
	hiccupTicks = 200
	// workTicks is the time over which work is averaged.
	workTicks = 10
)

// A Machine is what the seats of one node have in common.
type Machine struct {
	// now is the time of the last tick, and elapsed the time between that and the one before.
	now, elapsed time.Duration
	// hiccup is the longest that a tick or a leader's message has lately been late.
	hiccup time.Duration
	cores  uint64
	// work is that of all the seats, in each tick and for each core, and busy the time that it took.
	work, nextWork uint64
	busy, nextBusy time.Duration
	// reliefs counts the leads that the node has passed on for a small delay.
	reliefs int
}

// Tick is called before the seats' ticks.
func (m *Machine) Tick(now time.Duration, cores int) {
	m.elapsed = Tick
	if m.cores != 0 {
		m.elapsed = max(Tick, now-m.now)
	}
	m.now = now
	m.cores = uint64(max(1, cores))
	m.hiccup -= m.hiccup / hiccupTicks
	m.noteHiccup(m.lateness())
	m.work, m.nextWork = m.nextWork, 0
	m.busy, m.nextBusy = m.nextBusy, 0
}

// lateness is how long the node was held up before the last tick.
func (m *Machine) lateness() time.Duration { return m.elapsed - Tick }

func (m *Machine) noteHiccup(late time.Duration) {
	m.hiccup = max(m.hiccup, min(late, longestPatience*Tick/2))
}

// patience is longer where silences are usual, as on a busy host.
func (m *Machine) patience() int {
	return min(max(shortestPatience, 3+int(3*m.hiccup/Tick)), longestPatience)
}
