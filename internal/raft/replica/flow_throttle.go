package replica

import "time"

const (
	// A group is busy once no entry has come through within busyDelay for busyFor,
	// which a passing burst does not bring about.
	busyDelay, busyFor = 50 * time.Millisecond, 400 * time.Millisecond
	// For burstFor after each sign of a storm or a fan-out, stormDelay is quick enough.
	stormDelay, burstFor = 200 * time.Millisecond, time.Second
	// No start joins a queue longer than these. The first is generous, since one
	// hiccup is no overload.
	burstDelay, throttledDelay = 400 * time.Millisecond, 120 * time.Millisecond
	// The allowance falls by the first share in each busy tick, and rises by the second in each
	// other tick. It rises slowly because most of a start's work comes seconds later.
	throttleDecrease, throttleRise = 0.07, 0.015
	// minAllowance keeps a group that was idle when it became busy from refusing everything.
	minAllowance = 5.0
	// burstTicks is how much unused allowance is saved up.
	burstTicks = 3
)

// A throttle finds the rate of starts that a group can finish. Refusing only while
// the queue is long lets in a whole second's surplus before the steps that follow
// the starts arrive, and then everybody waits.
type throttle struct {
	// allowance is in starts a tick. At zero there is no limit.
	allowance, tokens float64
	// admitted counts the starts of this tick, and usual averages that.
	admitted, usual float64
}

// admit judges a start, given how long the group's queue is.
func (t *throttle) admit(delay time.Duration) bool {
	if delay > burstDelay || t.allowance > 0 && delay > throttledDelay {
		return false
	}
	if t.allowance > 0 {
		if t.tokens < 1 {
			return false
		}
		t.tokens--
	}
	t.admitted++
	return true
}

func (t *throttle) tick(busy bool) {
	t.usual += (t.admitted - t.usual) / 4
	t.admitted = 0
	switch {
	case busy && t.allowance == 0:
		t.allowance = max(t.usual, minAllowance)
		t.tokens = t.allowance
	case busy:
		t.allowance = max(t.allowance*(1-throttleDecrease), minAllowance)
	case t.allowance > 2*t.usual+minAllowance:
		t.allowance = 0
	case t.allowance > 0:
		t.allowance += t.allowance*throttleRise + 1
	}
	t.tokens = min(t.tokens+t.allowance, burstTicks*t.allowance)
}
