package flow

import (
	"cmp"
	"slices"
	"time"
)

// admission decides which starts a shard takes on.
//
// Refusing only while a queue is long would let in a whole second's surplus before the steps that
// follow the starts arrive. So each process has a token bucket, in units of work, which fills at the
// level. One level for all is max-min fairness: lowering it touches the heaviest processes only.
type admission struct {
	accounts map[uint64]*account
	all      []*account
	// level is in work a tick. It is zero while only the machine's speed limits it.
	level float64
	// floor is the rate below which no process is refused for the shard's sake.
	floor float64
}

// An account is what a shard has learned about one process. Its sums fade with time.
type account struct {
	process uint64
	// spent is what the bucket lacks of being full.
	spent float64
	// charged is the work taken on in this tick, and rate its average.
	charged, rate float64

	starts, work, timersAdded float64
	timerWork, timersFired    float64

	// All its starts are refused until suspendedUntil, with the reason suspension.
	suspension     Refusal
	suspendedUntil time.Duration

	usedAt time.Duration
}

func newAdmission() admission { return admission{accounts: map[uint64]*account{}} }

func (a *admission) account(process uint64, now time.Duration) *account {
	found := a.accounts[process]
	if found == nil {
		found = &account{process: process}
		a.accounts[process] = found
		a.all = append(a.all, found)
	}
	found.usedAt = now
	return found
}

// costOfStart is the work that has been done for each start, and that the timers still to fire will take.
//
// The work may be for instances that were started long ago, as in a storm. So one start is never
// charged more than the bucket holds, and a process is always allowed a few.
func (c *account) costOfStart(depth float64) float64 {
	promised := 0.0
	if c.timersFired > 0 {
		promised = max(0, c.timersAdded) * c.timerWork / c.timersFired
	}
	return min(float64(commandWork)+(c.work+promised)/(c.starts+1), depth/burstTicks)
}

func (a *admission) currentLevel(speed float64) float64 {
	if a.level == 0 {
		return maxLevel * speed
	}
	return a.level
}

// admit charges each process that a command may start, unless one of them refuses it.
func (a *admission) admit(ticket Ticket, speed float64, delay, now time.Duration) Refusal {
	depth := burstTicks * a.currentLevel(speed)
	// The level takes a few ticks to fall, and a queue that is long already must not grow meanwhile.
	congested := delay > saturatedAfter || a.level > 0 && delay > congestedDelay
	accounts := []*account{a.account(cmp.Or(ticket.Process, ticket.Flow.Source), now)}
	for _, process := range ticket.AlsoStarts {
		accounts = append(accounts, a.account(process, now))
	}
	for _, c := range accounts {
		switch {
		case now < c.suspendedUntil:
			return c.suspension
		case c.spent >= depth, congested && c.rate+c.charged > a.floor:
			return OverShare
		case ticket.DiskBehind && c.rate+c.charged > lightLevel*speed:
			return DiskBehind
		}
	}
	for _, c := range accounts {
		cost := c.costOfStart(depth)
		c.spent += cost
		c.charged += cost
		c.starts++
	}
	return ""
}

// suspend refuses a process's starts for a while.
func (a *admission) suspend(process uint64, reason Refusal, now time.Duration) {
	c := a.account(process, now)
	c.suspension = reason
	c.suspendedUntil = now + maxWait/2
}

func (a *admission) observe(usage Usage, now time.Duration) {
	c := a.account(usage.Process, now)
	c.work += float64(usage.Work)
	c.timersAdded += float64(usage.TimersAdded)
	c.timerWork += float64(usage.TimerWork)
	c.timersFired += float64(usage.TimersFired)
	switch {
	case usage.Throttled:
		a.suspend(usage.Process, Throttled, now)
	case usage.CycleLag > MaxLateness:
		a.suspend(usage.Process, TimersLate, now)
	case usage.Pause > maxPause:
		a.suspend(usage.Process, OverShare, now)
	}
}

// tick is given the work that the busiest flow with a backlog was served in it. A backlog
// saturates a shard whatever is refused, so no process is held to less than that flow gets.
func (a *admission) tick(saturated bool, speed float64, mostServed Work, now time.Duration) {
	heaviest := 0.0
	for _, c := range a.all {
		c.rate += (c.charged - c.rate) / 4
		c.charged = 0
		heaviest = max(heaviest, c.rate)
	}
	a.floor = max(minLevel*speed, float64(mostServed))
	switch {
	case saturated && a.level == 0:
		a.level = max(heaviest, a.floor)
		// The heaviest process has had its burst.
		for _, c := range a.all {
			c.spent = max(c.spent, min(c.rate, a.level)*(burstTicks-1))
		}
	case saturated:
		a.level = max(a.level*(1-levelCut), a.floor)
	case a.level > 2*heaviest || a.level > maxLevel*speed:
		a.level = 0
	case a.level > 0:
		a.level += a.level*levelRise + minLevel*speed/10
	}
	level := a.currentLevel(speed)
	a.all = slices.DeleteFunc(a.all, func(c *account) bool {
		c.fade(level)
		idle := now-c.usedAt > forgetAfter
		if idle {
			delete(a.accounts, c.process)
		}
		return idle
	})
}

func (c *account) fade(level float64) {
	c.spent = max(0, min(c.spent, burstTicks*level)-level)
	c.starts *= memory
	c.work *= memory
	c.timersAdded *= memory
	c.timerWork *= memory
	c.timersFired *= memory
}
