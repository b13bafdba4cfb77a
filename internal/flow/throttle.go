package flow

import "time"

// A throttle is the one controller of a shard's starts. It goes by one signal, the delay of the oldest work that the shard has
// accepted, and says how much work all starts together may bring in a tick.
//
// The problem: a machine's speed changes by a third from one second to the next. A delay that such a spell has caused
// goes away by itself, and refusing starts for it wastes the idle time that follows.
//
// The rule: nothing is refused while the delay is within a target. Beyond it, the starts get what the shard is really getting
// done, less what it takes to work the excess off in drainTime. So the refusals are in proportion to what is missing. The target is
// high at first, and falls while the delay lasts, so that a real overload does not keep requests waiting. Nor does it
// excuse starts that bring far more than a slow spell could explain.
type throttle struct {
	// allowed is zero while nothing is held back.
	allowed float64
	// strain is for how long the delay has been long, less the time for which it has been below.
	strain time.Duration
	// delayedFor is for how long it has been above steadyDelay without a break.
	delayedFor time.Duration
}

// throughput is the work that a shard has lately done in a tick.
type throughput struct {
	all float64
	// ofStarters is the part for processes that clients are starting. Refusals do nothing about the rest.
	ofStarters float64
	// busy is the share of the machine that this and all else have taken.
	busy float64
}

func (t *throttle) target() time.Duration {
	return toleratedDelay - time.Duration(float64(toleratedDelay-steadyDelay)*float64(t.strain)/float64(toleratedFor))
}

// tick is given the least that is to be allowed, and whether any start has lately been refused.
func (t *throttle) tick(delay time.Duration, done throughput, least float64, refuses bool) {
	switch {
	case delay > steadyDelay && refuses:
		t.strain = min(toleratedFor, t.strain+overloadHaste*Tick)
	case delay > 2*steadyDelay:
		t.strain = min(toleratedFor, t.strain+Tick)
	case !refuses:
		t.strain = max(0, t.strain-Tick)
	}
	t.delayedFor += Tick
	if delay <= steadyDelay {
		t.delayedFor = 0
	}
	target := t.target()
	fits := max(least, done.ofStarters-done.all*float64(delay-target)/float64(drainTime))
	switch {
	case delay > target:
		t.allowed = fits
	case t.allowed > 0 && refuses:
		t.allowed = max(fits, t.allowed*(1+(fullRise+idleRise*(1-done.busy))*(1-float64(delay)/float64(target))))
	default:
		t.allowed = 0
	}
	if most := max(least, toleratedExcess*done.all); max(delay, t.delayedFor) > excessAfter && (t.allowed == 0 || t.allowed > most) {
		t.allowed = most
	}
}
