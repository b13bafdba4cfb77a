package fair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/fair"
	"github.com/millrace-io/millrace/internal/platform/loop/looptest"
)

// A counter makes tasks, and counts what becomes of them.
type counter struct {
	spent    time.Duration
	finished int
	dropped  [fair.Closed + 1]int
}

func (c *counter) task(slices int, cost time.Duration) *fair.Task {
	return &fair.Task{
		Bytes: 10,
		Slice: func() (time.Duration, bool) {
			c.spent += cost
			slices--
			if slices == 0 {
				c.finished++
			}
			return cost, slices == 0
		},
		Drop: func(why fair.Reason) { c.dropped[why]++ },
	}
}

func newQueue(tasks, bytes int) (*fair.Queue, *looptest.Manual) {
	clock := new(looptest.Manual)
	return fair.NewQueue(clock, clock, fair.Limits{Flows: 3, Tasks: tasks, Bytes: bytes, Timeout: 2 * time.Second}), clock
}

func TestFlowsShareAQuarterOfTheTimeEqually(t *testing.T) {
	q, clock := newQueue(100, 1000)
	clock.Advance(time.Hour) // Idle time is not saved up.
	var many, costly counter
	for range 100 {
		q.Add(0, many.task(1000, time.Millisecond))
	}
	q.Add(1, costly.task(1000, 5*time.Millisecond))
	clock.Advance(time.Second)
	require.InDelta(t, 250*time.Millisecond, many.spent+costly.spent, float64(8*time.Millisecond))
	require.InDelta(t, many.spent, costly.spent, float64(8*time.Millisecond))
}

func TestAQueueTakesThreeQuartersOnlyWhileUrgentWorkIsRare(t *testing.T) {
	clock := new(looptest.Manual)
	q := fair.NewQueue(clock, clock, fair.Limits{Flows: 1, Timeout: time.Hour, UsesIdleTime: true})
	var c counter
	q.Add(0, c.task(1<<30, time.Millisecond))
	for _, phase := range []struct{ urgent, want time.Duration }{{0, 750}, {60, 250}, {700, 250}, {0, 250}, {0, 750}, {5, 700}} {
		c.spent = 0
		for range 10 {
			began := clock.Now()
			clock.Advance(phase.urgent * time.Millisecond / 10)
			q.GiveWay(began)
			clock.Advance(began + 100*time.Millisecond - clock.Now())
		}
		require.InDelta(t, phase.want*time.Millisecond, c.spent, float64(15*time.Millisecond), "with %d ms of urgent work in a second", phase.urgent)
	}
}

func TestWorkThatIsDoneAtOnceIsChargedAndOvertakesNothing(t *testing.T) {
	q, clock := newQueue(10, 1000)
	var c counter
	for range 1000 {
		for q.TryNow(c.task(1, 100*time.Microsecond).Slice) {
		}
		clock.Advance(time.Millisecond)
	}
	require.InDelta(t, 250*time.Millisecond, c.spent, float64(3*time.Millisecond))
	q.Add(0, c.task(1000, time.Millisecond))
	for range 100 {
		clock.Advance(time.Millisecond)
		require.False(t, q.TryNow(c.task(1, 0).Slice))
	}
}

func TestAFloodDelaysAndFillsOnlyItsOwnFlow(t *testing.T) {
	for name, limits := range map[string][2]int{"tasks": {50, 1 << 20}, "bytes": {1 << 20, 500}} {
		q, clock := newQueue(limits[0], limits[1])
		var flood, modest counter
		for range 80 {
			q.Add(0, flood.task(1000, time.Millisecond))
		}
		require.Equal(t, 30, flood.dropped[fair.Full], name)
		clock.Advance(time.Second)
		q.Add(1, modest.task(1, time.Millisecond))
		clock.Advance(10 * time.Millisecond)
		require.Equal(t, 1, modest.finished, name)

		clock.Advance(time.Second)
		require.Equal(t, 50, flood.dropped[fair.TimedOut], name)
	}
}

func TestTooManyLongTasksDoNotKeepEachOtherFromFinishing(t *testing.T) {
	q, clock := newQueue(100, 1000)
	var c counter
	for range 100 {
		q.Add(0, c.task(10, time.Millisecond))
	}
	clock.Advance(3 * time.Second)
	require.InDelta(t, 50, c.finished, 4)
}

func TestAClosedQueueRunsNothing(t *testing.T) {
	q, clock := newQueue(10, 1000)
	var c counter
	q.Add(0, c.task(1000, time.Millisecond))
	before := c.spent
	q.Close()
	q.Add(0, c.task(1, time.Millisecond))
	clock.Advance(time.Second)
	require.Equal(t, counter{spent: before, dropped: [...]int{fair.Closed: 2}}, c)
}

func TestAStallInASliceIsNotPaidForAfterwards(t *testing.T) {
	q, clock := newQueue(10, 1000)
	q.Add(0, &fair.Task{Slice: func() (time.Duration, bool) {
		clock.Advance(10 * time.Second)
		return 0, true
	}})
	var c counter
	q.Add(0, c.task(1, time.Millisecond))
	clock.Advance(time.Second)
	require.Equal(t, 1, c.finished)
}

// A busyLoop runs what has been scheduled only between its rounds of other work.
type busyLoop struct {
	*looptest.Manual
	due []func()
}

func (l *busyLoop) After(d time.Duration, f func()) {
	l.Manual.After(d, func() { l.due = append(l.due, f) })
}

func (l *busyLoop) round(length time.Duration) {
	l.Advance(length)
	due := l.due
	l.due = nil
	for _, f := range due {
		f()
	}
}

func newQueueOnBusyLoop(c *counter) *busyLoop {
	l := &busyLoop{Manual: new(looptest.Manual)}
	fair.NewQueue(l, l, fair.Limits{Flows: 1, Timeout: time.Hour}).Add(0, c.task(1<<30, 100*time.Microsecond))
	return l
}

func TestAQueueKeepsItsQuarterOfALoopWithLongRounds(t *testing.T) {
	for _, round := range []time.Duration{5 * time.Millisecond, 30 * time.Millisecond, 150 * time.Millisecond} {
		var c counter
		l := newQueueOnBusyLoop(&c)
		for l.Now() < 3*time.Second {
			l.round(round)
		}
		require.InDelta(t, 750*time.Millisecond, c.spent, float64(3*time.Millisecond), "in rounds of %s", round)
	}
}

func TestAStallOfTheLoopIsNotMadeUpFor(t *testing.T) {
	var c counter
	newQueueOnBusyLoop(&c).round(10 * time.Second)
	require.Less(t, c.spent, 55*time.Millisecond)
}

func TestAFlowThatHasFallenBehindRefusesAtOnceAndWastesNoTime(t *testing.T) {
	q, clock := newQueue(1<<20, 1<<30)
	var c counter
	const offered = 20_000 // in 10 s, of which a quarter of the time suffices for 5,000
	for i := range offered {
		q.Add(0, c.task(1, 500*time.Microsecond))
		clock.Advance(500 * time.Microsecond)
		require.Less(t, i-c.finished-c.dropped[fair.Full], 1100, "tasks are held")
	}
	require.InDelta(t, 5000, c.finished, 10)
	require.Less(t, c.dropped[fair.TimedOut], 10, "only those that joined before the flow was closed")
}

func TestAFewSlowTasksCloseNoFlow(t *testing.T) {
	q, clock := newQueue(1<<20, 1<<30)
	var c counter
	for range 100 {
		q.Add(0, c.task(1000, time.Millisecond))
		clock.Advance(15 * time.Millisecond)
	}
	require.Zero(t, c.dropped[fair.Full])
}
