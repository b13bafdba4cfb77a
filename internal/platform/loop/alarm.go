package loop

import "time"

// An Alarm calls a function once the earliest time that it was set for has come, and is then unset.
// It belongs to one loop.
//
// Loop.After cannot be cancelled. So a function that sets a timer for its own next run, and is also
// called for other reasons, would leave more and more such timers behind.
type Alarm struct {
	runtime Runtime
	loop    Loop
	ring    func()

	set bool
	at  time.Duration
	// settings counts the times that the alarm was set or brought forward. Only the last of them rings.
	settings uint64
}

// NewAlarm returns an alarm that is not set.
func NewAlarm(runtime Runtime, l Loop, ring func()) *Alarm {
	return &Alarm{runtime: runtime, loop: l, ring: ring}
}

// Within makes the alarm ring after d, unless it is set to ring sooner.
func (a *Alarm) Within(d time.Duration) {
	at := a.runtime.Now() + d
	if a.set && a.at <= at {
		return
	}
	a.set = true
	a.at = at
	a.settings++
	setting := a.settings
	a.loop.After(d, func() {
		if setting == a.settings {
			a.set = false
			a.ring()
		}
	})
}
