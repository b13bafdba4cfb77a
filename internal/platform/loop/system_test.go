package loop

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALoopKeepsEachPostersOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewSystem(1)
		l := s.NewLoop(Control)
		const posters, each = 8, 2000
		// Only the loop touches this, so the race detector checks that it is serial.
		ran := map[int][]int{}
		var posting sync.WaitGroup
		for poster := range posters {
			posting.Go(func() {
				for i := range each {
					l.Post(func() { ran[poster] = append(ran[poster], i) })
				}
			})
		}
		posting.Wait()
		synctest.Wait()
		s.Stop()
		for poster := range posters {
			require.Len(t, ran[poster], each)
			require.True(t, slices.IsSorted(ran[poster]))
		}
	})
}

func TestEveryPausesBetweenRunsUntilStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewSystem(1)
		var at []time.Duration
		Every(s.NewLoop(Control), 2*time.Second, func() {
			at = append(at, s.Now())
			time.Sleep(time.Second)
		})
		time.Sleep(10 * time.Second)
		s.Stop()
		time.Sleep(time.Minute)
		require.Equal(t, []time.Duration{2 * time.Second, 5 * time.Second, 8 * time.Second}, at)
	})
}

func TestStopWaitsForWhatRunsAndDropsWhatIsQueued(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewSystem(1)
		l := s.NewLoop(Sync)
		var ran []string
		l.Post(func() {
			l.Post(func() {
				time.Sleep(time.Second)
				ran = append(ran, "running")
			})
			l.Post(func() { ran = append(ran, "queued") })
		})
		synctest.Wait()
		s.Stop()
		require.Equal(t, []string{"running"}, ran)
	})
}

func TestAWrongWallLeavesTheMonotonicClockAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewSystem(1)
		s.SetWallOffset(-time.Hour)
		require.Equal(t, time.Hour, time.Since(s.Wall()))
		require.Zero(t, s.Now())
	})
}

func TestTheBatchIntervalFollowsTheLoadOfEachCore(t *testing.T) {
	intervalWith := func(cores, busyLoops int) (interval time.Duration) {
		synctest.Test(t, func(*testing.T) {
			s := NewSystem(cores)
			for range busyLoops {
				Every(s.NewLoop(Apply), 4*time.Millisecond, func() { time.Sleep(6 * time.Millisecond) })
			}
			time.Sleep(5 * time.Second)
			interval = s.BatchInterval()
			s.Stop()
		})
		return interval
	}
	require.Equal(t, intervalWith(1, 1), intervalWith(8, 8))
	require.Less(t, intervalWith(8, 1), intervalWith(1, 1)/2)
}

func TestWorkOutsideTheLoopsLengthensTheBatchIntervalToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewSystem(2)
		s.CountCPUTime(func() time.Duration { return s.Now() * 3 / 2 })
		Every(s.NewLoop(Apply), time.Millisecond, func() {})
		time.Sleep(5 * time.Second)
		require.InEpsilon(t, 8*shortestBatchInterval, s.BatchInterval(), 0.01)
		s.Stop()
	})
}

func TestTimeThatTheCoresLoseCountsAsLoadUpToTheNodesOwn(t *testing.T) {
	intervalWith := func(own, lost float64) (interval time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			s := NewSystem(1)
			s.CountCPUTime(func() time.Duration { return time.Duration(float64(s.Now()) * own) })
			s.SetLostShare(lost)
			Every(s.NewLoop(Apply), time.Millisecond, func() {})
			time.Sleep(5 * time.Second)
			interval = s.BatchInterval()
			s.Stop()
		})
		return interval
	}
	require.InEpsilon(t, intervalAt(0.75), intervalWith(0.45, 0.3), 0.01)
	require.InEpsilon(t, intervalAt(0.1), intervalWith(0.05, 0.95), 0.01, "a quiet node beside a busy neighbour")
}

func BenchmarkShortWait(b *testing.B) {
	s := NewSystem(1)
	defer s.Stop()
	l := s.NewLoop(Control)
	done := make(chan struct{})
	for b.Loop() {
		l.After(300*time.Microsecond, func() { done <- struct{}{} })
		l.After(100*time.Microsecond, func() { done <- struct{}{} })
		<-done
		<-done
	}
}
