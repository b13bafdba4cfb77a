package engine

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/platform/loop"
)

const (
	// The pause before refused calls are tried again doubles from the first of these to the second, until one succeeds.
	retryBusyAfter, longestRetryPause = 100 * time.Millisecond, 400 * time.Millisecond
	// largestRetryWindow bounds the calls of one line that are in flight.
	largestRetryWindow = 1024
)

// A retried call is one that waits in a retryLine.
type retried interface {
	attempt()
	// giveUp answers the call with the refusal that it last had.
	giveUp()
	deadline() time.Duration
}

// A retryLine holds the calls of one flow that one shard has had no room for, and tries them again
// a few at a time; see flow.RetryWindow. It belongs to the control loop.
type retryLine struct {
	clock interface{ Now() time.Duration }
	loop  loop.Loop
	// onIdle is called once the line has no calls left, after which it is not used.
	onIdle func()

	waiting  []retried
	inFlight int
	window   flow.RetryWindow
	pause    time.Duration
	// resumeAt is when the pause after the latest refusal ends.
	resumeAt time.Duration
}

func newRetryLine(clock interface{ Now() time.Duration }, on loop.Loop, onIdle func()) *retryLine {
	l := &retryLine{clock: clock, loop: on, onIdle: onIdle, window: flow.NewRetryWindow(1, largestRetryWindow), pause: retryBusyAfter}
	on.After(retryBusyAfter, l.tick)
	return l
}

// add takes a call that has just been refused.
func (l *retryLine) add(c retried) { l.waiting = append(l.waiting, c) }

// onAnswer ends an attempt that this line has made.
func (l *retryLine) onAnswer(refused bool) {
	l.inFlight--
	now := l.clock.Now()
	if !refused {
		l.window.Accepted(1)
		l.pause = retryBusyAfter
		l.loop.Post(l.fillWindow)
		return
	}
	l.window.Refused(now)
	if now >= l.resumeAt {
		l.resumeAt = now + l.pause
		l.pause = min(2*l.pause, longestRetryPause)
	}
}

func (l *retryLine) fillWindow() {
	for len(l.waiting) > 0 && l.inFlight < l.window.Size() && l.clock.Now() >= l.resumeAt {
		next := l.waiting[0]
		l.waiting[0] = nil
		l.waiting = l.waiting[1:]
		l.inFlight++
		next.attempt()
	}
}

// tick answers the calls that have no time left for another pause, and resumes the others.
func (l *retryLine) tick() {
	nextTick := l.clock.Now() + retryBusyAfter
	var expired []retried
	l.waiting = slices.DeleteFunc(l.waiting, func(c retried) bool {
		isExpired := c.deadline() <= nextTick
		if isExpired {
			expired = append(expired, c)
		}
		return isExpired
	})
	for _, c := range expired {
		c.giveUp()
	}
	l.fillWindow()
	if len(l.waiting) == 0 && l.inFlight == 0 {
		l.onIdle()
		return
	}
	l.loop.After(retryBusyAfter, l.tick)
}
