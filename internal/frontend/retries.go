package frontend

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/platform/loop"
)

const (
	// The pause before refused calls are tried again doubles from the first of these to the second, until one succeeds.
	retryBusyAfter, longestRetryPause = 100 * time.Millisecond, 400 * time.Millisecond
	// largestRetryWindow bounds the calls of one queue that are in flight.
	largestRetryWindow = 1024
)

// A retried call is one that waits in a retryQueue.
type retried interface {
	attempt()
	// giveUp answers the call with the refusal that it last had.
	giveUp()
	deadline() time.Duration
}

// A retryQueue holds the calls of one flow that one shard has had no room for, and tries them again
// a few at a time; see flow.RetryWindow. It belongs to one lane.
type retryQueue struct {
	clock interface{ Now() time.Duration }
	loop  loop.Loop
	// onIdle is called once the queue has no calls left, after which it is not used.
	onIdle func()

	waiting  []retried
	inFlight int
	window   flow.RetryWindow
	pause    time.Duration
	// resumeAt is when the pause after the latest refusal ends.
	resumeAt time.Duration
}

func newRetryQueue(clock interface{ Now() time.Duration }, on loop.Loop, onIdle func()) *retryQueue {
	q := &retryQueue{clock: clock, loop: on, onIdle: onIdle, window: flow.NewRetryWindow(1, largestRetryWindow), pause: retryBusyAfter}
	on.After(retryBusyAfter, q.tick)
	return q
}

// add takes a call that has just been refused.
func (q *retryQueue) add(c retried) { q.waiting = append(q.waiting, c) }

// onAnswer ends an attempt that this queue has made.
func (q *retryQueue) onAnswer(refused bool) {
	q.inFlight--
	now := q.clock.Now()
	if !refused {
		q.window.Accepted(1)
		q.pause = retryBusyAfter
		q.loop.Post(q.fillWindow)
		return
	}
	q.window.Refused(now)
	if now >= q.resumeAt {
		q.resumeAt = now + q.pause
		q.pause = min(2*q.pause, longestRetryPause)
	}
}

func (q *retryQueue) fillWindow() {
	for len(q.waiting) > 0 && q.inFlight < q.window.Size() && q.clock.Now() >= q.resumeAt {
		next := q.waiting[0]
		q.waiting[0] = nil
		q.waiting = q.waiting[1:]
		q.inFlight++
		next.attempt()
	}
}

// tick answers the calls that have no time left for another pause, and resumes the others.
func (q *retryQueue) tick() {
	nextTick := q.clock.Now() + retryBusyAfter
	var expired []retried
	q.waiting = slices.DeleteFunc(q.waiting, func(c retried) bool {
		isExpired := c.deadline() <= nextTick
		if isExpired {
			expired = append(expired, c)
		}
		return isExpired
	})
	for _, c := range expired {
		c.giveUp()
	}
	q.fillWindow()
	if len(q.waiting) == 0 && q.inFlight == 0 {
		q.onIdle()
		return
	}
	q.loop.After(retryBusyAfter, q.tick)
}
