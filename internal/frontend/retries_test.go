package frontend

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/loop/looptest"
)

// A busyShard refuses every call until it has room, and answers after a round trip.
type busyShard struct {
	clock                    *looptest.Manual
	queue                    *retryQueue
	hasRoom, idle            bool
	attempts, done, gaveUpOn int
}

type busyCall struct {
	*busyShard
	until time.Duration
}

func (c busyCall) deadline() time.Duration { return c.until }
func (c busyCall) giveUp()                 { c.gaveUpOn++ }

func (c busyCall) attempt() {
	c.attempts++
	c.clock.After(30*time.Millisecond, func() {
		c.queue.onAnswer(!c.hasRoom)
		if c.hasRoom {
			c.done++
		} else {
			c.queue.add(c)
		}
	})
}

func refusedCalls(count int) *busyShard {
	s := &busyShard{clock: new(looptest.Manual)}
	s.queue = newRetryQueue(s.clock, s.clock, func() { s.idle = true })
	for range count {
		s.queue.add(busyCall{s, 7 * time.Second})
	}
	return s
}

func TestRefusedCallsComeAgainAtARateThatDoesNotDependOnTheirNumber(t *testing.T) {
	s := refusedCalls(1000)
	s.clock.Advance(6 * time.Second)
	require.Less(t, s.attempts, 20)
	require.Zero(t, s.gaveUpOn)

	s.clock.Advance(1200 * time.Millisecond)
	require.Equal(t, 1000, s.gaveUpOn)
	require.True(t, s.idle)
}

func TestRefusedCallsAreAllDoneSoonAfterTheShardHasRoom(t *testing.T) {
	s := refusedCalls(1000)
	s.clock.Advance(3 * time.Second)
	s.hasRoom = true
	s.clock.Advance(time.Second)
	require.Equal(t, 1000, s.done)
	require.True(t, s.idle)
}
