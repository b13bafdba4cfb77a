package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

// The starts are cheap, and all come before the first of their timers is due.
func TestAStartIsRefusedUnlessItsTimerCanFireInTime(t *testing.T) {
	const hold = 10 * time.Second
	for name, dueAt := range map[string]func(now time.Duration) time.Duration{
		"at one instant":   func(time.Duration) time.Duration { return hold + time.Second },
		"after a duration": func(now time.Duration) time.Duration { return now + hold },
	} {
		t.Run(name, func(t *testing.T) {
			l := newLeader()
			l.run(hold, func() {
				l.offer(10, job{flow: heavyStarts, cost: 20 * time.Microsecond, later: 2 * ms, dueAt: dueAt(l.now)})
			})
			l.run(3*hold, func() {})
			require.Positive(t, l.done[heavyStarts])
			require.Equal(t, l.done[heavyStarts], l.done[heavyTimers])
			knownissue.Expect(t, "unfit-timers-accepted", func(t testing.TB) { require.LessOrEqual(t, l.longestWait[heavyTimers], 5*time.Second) })
		})
	}
}
