package flow

import "math"

// lives is one bucket for the steps that will follow the waits of all processes' instances.
//
// The problem: a start is a small part of an instance's life. If its waits are long, nothing shows the rest until minutes of starts
// have been accepted, and that may be several times what the shard can do.
//
// The rule: a start is charged one ordinary step for each wait in its model, and more where the stores are cold. An instance that
// ends has shown that a whole life fits, so it makes room for another, and for more in so far as the node is idle. The model thus
// bounds only how fast the number of running instances grows.
type lives struct {
	// surplus is what has been charged beyond the room for it.
	surplus float64
	// charged is that of this tick, and lately its average.
	charged, lately float64
	// ended is what the instances that have ended in this tick were charged, and usuallyEnded its average.
	ended, usuallyEnded float64
	// spared is the account.laterSteps, times its crowd, up to which a process is not refused.
	spared float64
}

// life is what one of the process's starts is charged, and laterSteps what they have lately been in a tick.
func (c *account) life() float64       { return c.waits * stepWork }
func (c *account) laterSteps() float64 { return c.life() * c.starts * (1 - memory) }

func (l *lives) charge(c *account) {
	l.surplus += c.life()
	l.charged += c.life()
}

func (l *lives) refuse(c *account, m Machine) bool {
	return l.surplus > unprovenTicks*c.waits*m.perTick() && c.laterSteps()*c.crowd > l.spared
}

// tick is given the share of the machine that is in use.
func (l *lives) tick(accounts []*account, m Machine, busy float64) {
	l.usuallyEnded += (l.ended - l.usuallyEnded) / endedTicks
	proven := max(l.ended, l.usuallyEnded) / max(1/mostGrowth, min(busy, 1/leastGrowth))
	room := max(m.stepsPerTick(), proven)
	l.lately += (l.charged - l.lately) / usedTicks
	l.charged = 0
	l.ended = 0
	l.surplus = max(0, l.surplus-room)

	var heaviest float64
	for _, c := range accounts {
		heaviest = max(heaviest, c.laterSteps()*c.crowd)
	}
	l.spared = sparedOfHeaviest * heaviest
	if l.lately < sparedOfHeaviest*room {
		l.spared = math.Inf(1) // The surplus is that of a burst which is over.
	}
}

// A Machine is what a leader's node can give it.
type Machine struct {
	// Share is the part of a core that the shard can count on, also after the loss of a machine.
	Share float64
	// Room is the shard's part of the bytes by which the node's stores can grow and still fit in memory.
	Room float64
	// Load is the share of the node's cores that has lately been in use.
	Load float64
}

func (m Machine) perTick() float64 { return m.Share * NominalSpeed * Tick.Seconds() }

// stepsPerTick returns the work of the later steps that starts may bring in a tick. Steps are cold if
// the stores will have outgrown the memory by the time that they come, which is taken to be within coldWithin.
func (m Machine) stepsPerTick() float64 {
	staysWarm := m.Room / bytesPerStep * stepWork * float64(Tick) / float64(coldWithin)
	return min(m.perTick(), max(m.perTick()/coldSteps, staysWarm))
}

// RunsOn must be called before each Tick.
func (s *Scheduler[T]) RunsOn(m Machine) { s.admission.machine = m }
