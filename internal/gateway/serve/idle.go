package serve

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/gateway/rpc"
)

// While a port has more known connections than it keeps, it looks at them once in shedEvery. One that has been idle for
// leastIdleLooks may be closed. One in steady use never is, since its client would only open another.
const shedEvery, leastIdleLooks = 250 * time.Millisecond, 4

// A connLifetime counts the looks at a connection that has shown a token.
type connLifetime struct {
	rpc.Retirable
	looks, idleLooks int
}

// keepSlot makes sure that no unauthenticated client displaces the connection. It reports false if it is too late for that.
func (c *countedConn) keepSlot(served rpc.Retirable) bool {
	l := c.listener
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unauthenticated.Remove(c.asUnauthenticated)
	l.notify()
	if !c.displaced && !c.gone {
		l.known[c] = &connLifetime{Retirable: served}
		l.shedIfCrowded()
	}
	return !c.displaced
}

func (l *boundedListener) shedIfCrowded() {
	if !l.shedding && l.slots.Kept > 0 && len(l.known) > l.slots.Kept {
		l.shedding = true
		time.AfterFunc(shedEvery, l.shed)
	}
}

// shed closes the connections that have been idle longest. It asks them without the mutex, since they have their own.
func (l *boundedListener) shed() {
	l.mu.Lock()
	all := slices.Collect(maps.Values(l.known))
	l.mu.Unlock()
	steady := 0
	for _, t := range all {
		t.looks++
		t.idleLooks++
		if !t.StayedIdle() {
			t.idleLooks = 0
		}
		if t.looks > leastIdleLooks && t.idleLooks < leastIdleLooks {
			steady++
		}
	}
	slices.SortFunc(all, func(a, b *connLifetime) int { return cmp.Compare(b.idleLooks, a.idleLooks) })
	for _, t := range all[:max(0, len(all)-l.slots.Kept)] {
		if t.idleLooks >= leastIdleLooks {
			t.Retire()
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.shedding = false
	l.shedIfCrowded()
	l.steady = 0
	if l.shedding {
		l.steady = steady
	}
	l.notify()
}

// pauseForShedding keeps connections from being opened faster than the idle ones can be found. It returns how long those
// that wait must go on doing so, which is never long enough to have one refused.
func (l *boundedListener) pauseForShedding() time.Duration {
	if l.slots.Kept == 0 || len(l.known)-l.steady < 2*l.slots.Kept {
		return 0
	}
	return timeLeft(&l.waiting, l.slots.Wait/2)
}

// StayedIdle implements rpc.Retirable.
func (c *httpConn) StayedIdle() bool { return !c.used.Swap(false) && c.state.Load() >= idle }

// Retire implements rpc.Retirable.
func (c *httpConn) Retire() { c.closeIfIdle() }
