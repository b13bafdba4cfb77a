package replica

import "time"

// Only a leader's apply loop has callers waiting for it, and only its timers count as fired.
// So while one of a node's leaders works off a burst, its followers give way. That gives
// a storm the whole core instead of a third, and they catch up afterwards.

const (
	// spareDelay is how far a follower lets itself fall behind for that.
	spareDelay = 1500 * time.Millisecond
	// spareSilence is the ticks after which it had better get ready to lead.
	spareSilence = 2
	// A node is crowded for crowdedFor after an entry has been with an apply loop for crowdedDelay.
	crowdedDelay, crowdedFor = 50 * time.Millisecond, 50 * time.Millisecond
)

// A applyPriority says whether a replica's apply loop goes before the node's others in a burst, or after.
type applyPriority = int32

const (
	normalPriority applyPriority = iota
	highPriority
	lowPriority
)

func (rn *raftNode) applyPriority() applyPriority {
	switch {
	case rn.leading:
		return highPriority
	case rn.leader != 0 && rn.election.silence <= spareSilence && rn.election.traits[rn.leader]&fitToLead != 0 && rn.replica.Move.ID == 0 &&
		rn.pace.caughtUp && rn.delay() < spareDelay:
		return lowPriority
	default:
		return normalPriority
	}
}

// withPriority runs f, which applies an entry that was handed over at a given time.
func (a *applier) withPriority(handed time.Duration, f func()) {
	runtime := a.host.Runtime
	a.handed = handed
	a.measureWait()
	switch applyPriority := a.applyPriority.Load(); {
	case applyPriority == normalPriority || !a.host.bursting():
		f()
	case applyPriority == highPriority:
		runtime.RunHigh(f)
	default:
		runtime.RunLow(func(giveWay func()) {
			a.giveWay = giveWay
			defer func() { a.giveWay = nil }()
			f()
		})
	}
}

func (a *applier) Yield() {
	a.measureWait()
	if a.giveWay != nil {
		a.giveWay()
	} else {
		a.host.Runtime.Yield()
	}
}

func (a *applier) measureWait() {
	if now := a.host.Runtime.Now(); now-a.handed > crowdedDelay {
		a.host.crowdedUntil.Store(int64(now + crowdedFor))
	}
}

func (a *applier) Crowded() bool {
	return a.host.Runtime.Now() < time.Duration(a.host.crowdedUntil.Load())
}

func (a *applier) ReportBurst() { a.host.burstUntil.Store(int64(a.host.Runtime.Now() + burstFor)) }

func (h *Host) bursting() bool { return h.Runtime.Now() < time.Duration(h.burstUntil.Load()) }
