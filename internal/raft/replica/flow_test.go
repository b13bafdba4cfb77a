package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/loop/looptest"
)

// A fullCore gives the core to other threads for a while at each yield.
type fullCore struct {
	looptest.Manual
	othersTake time.Duration
}

func (c *fullCore) Yield()                      { c.Advance(c.othersTake) }
func (c *fullCore) RunLow(f func(yield func())) { f(c.Yield) }

func TestInABurstALeaderGetsHalfOfAFullCore(t *testing.T) {
	const work, step = 100 * time.Millisecond, 100 * time.Microsecond
	timeFor := func(priority applyPriority, othersTake time.Duration) time.Duration {
		core := &fullCore{othersTake: othersTake}
		s := &applyScheduler{load: &nodeLoad{runtime: core}}
		s.priority.Store(priority)
		s.run(0, func() {
			for range work / step {
				s.load.reportBurst()
				core.Advance(step)
				s.yieldIfDue()
			}
		})
		return core.Now()
	}
	require.InEpsilon(t, 2*work, timeFor(highPriority, 3*time.Millisecond), 0.05)
	require.Greater(t, timeFor(lowPriority, 3*time.Millisecond), 10*work, "a follower gives way")
	require.InEpsilon(t, work+work/shortTurn*step, timeFor(highPriority, step), 0.05, "turns stay short while others take little")
}

// A busyLeader has the core for a while whenever low-priority work gives way.
type busyLeader struct {
	looptest.Manual
	takes time.Duration
}

func (l *busyLeader) RunLow(f func(yield func())) { f(func() { l.Advance(l.takes) }) }

func TestOutsideABurstAFollowerGivesWayOnlyBriefly(t *testing.T) {
	const work, step = 100 * time.Millisecond, 100 * time.Microsecond
	core := &busyLeader{takes: 5 * time.Millisecond}
	s := &applyScheduler{load: &nodeLoad{runtime: core}}
	s.priority.Store(lowPriority)
	s.run(0, func() {
		for range work / step {
			core.Advance(step)
			s.yieldIfDue()
		}
	})
	require.InDelta(t, work+usualYieldLimit, core.Now(), float64(core.takes))
}
