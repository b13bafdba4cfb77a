package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A pair is a leader that is offered the same work in each tick, and a follower. Each entry is one unit of work.
type pair struct {
	followers
	now              time.Duration
	leader, follower float64
	limit            float64
}

const offeredWork = 1000

func newEmptyPair() *pair { return &pair{followers: followers{each: map[uint64]*progress{}}} }

func newPair() *pair {
	p := newEmptyPair()
	p.run(5*time.Second, offeredWork, Follower{})
	return p
}

// run returns the share of the offered work that was taken on, while the follower could do so much in a tick.
func (p *pair) run(length time.Duration, canDo float64, report Follower) float64 {
	before := p.leader
	for end := p.now + length; p.now < end; p.now += Tick {
		taken := float64(offeredWork)
		if p.limit > 0 {
			taken = min(taken, p.limit)
		}
		p.follower = min(p.leader, p.follower+canDo)
		p.leader += taken
		p.work = Work(p.leader)
		report.Applied = uint64(p.follower)
		p.limit = p.tick(uint64(p.leader), []Follower{report}, offeredWork, p.now)
	}
	return (p.leader - before) / float64(length/Tick) / offeredWork
}

func TestStartsAreHeldToWhatASlowFollowerDoes(t *testing.T) {
	for _, share := range []float64{0.2, 0.5, 0.9} {
		p := newPair()
		p.run(time.Minute, share*offeredWork, Follower{})
		require.InDelta(t, share, p.run(time.Minute, share*offeredWork, Follower{}), 0.02)
		require.Less(t, p.each[0].lag, maxLoss, "at %v of the speed", share)

		p.run(10*time.Second, 2*offeredWork, Follower{})
		require.Zero(t, p.limit, "the limit has outlasted its cause")
	}
}

func TestAnObserverCatchesUpInFourTimesItsLag(t *testing.T) {
	observer := Follower{Observes: true}
	for _, copying := range []time.Duration{20 * time.Second, time.Hour} {
		for _, share := range []float64{0.5, 1, 1.05} {
			p := newEmptyPair()
			require.EqualValues(t, 1, p.run(copying, 0, observer), "starts are refused during the copy")
			p.run(4*copying+10*time.Second, share*offeredWork, observer)
			require.InDelta(t, min(1, share), p.run(time.Minute, share*offeredWork, observer), 0.05)
			require.Less(t, p.each[0].lag, 500*time.Millisecond, "at %v of the speed, after a copy of %v", share, copying)
		}
	}
	t.Run("a quick one limits nothing", func(t *testing.T) {
		p := newEmptyPair()
		p.run(time.Minute, 0, observer)
		require.EqualValues(t, 1, p.run(5*time.Minute, 1.5*offeredWork, observer))
	})
}

func TestAFollowerThatIsNotLiveOrIsCatchingUpLimitsNothing(t *testing.T) {
	t.Run("dead, and then back", func(t *testing.T) {
		p := newPair()
		require.EqualValues(t, 1, p.run(45*time.Second, 0, Follower{}))
		require.EqualValues(t, 1, p.run(time.Minute, 1.1*offeredWork, Follower{}))
	})
	t.Run("a crawling disk", func(t *testing.T) {
		require.EqualValues(t, 1, newPair().run(time.Minute, offeredWork/2, Follower{Sync: time.Second}))
	})
	t.Run("a crawling processor, after the first seconds", func(t *testing.T) {
		p := newPair()
		p.run(10*time.Second, offeredWork/50, Follower{})
		require.EqualValues(t, 1, p.run(time.Minute, offeredWork/50, Follower{}))
	})
	t.Run("giving way in a burst", func(t *testing.T) {
		p := newPair()
		require.EqualValues(t, 1, p.run(2*time.Second, offeredWork/4, Follower{}))
		require.EqualValues(t, 1, p.run(time.Minute, offeredWork, Follower{}))
	})
}

func TestAFollowerThatReturnsAndLosesGroundIsBroughtLevel(t *testing.T) {
	p := newPair()
	p.run(10*time.Second, 0, Follower{})
	p.run(2*time.Minute, offeredWork/2, Follower{})
	require.Less(t, p.each[0].lag, maxLoss)
}

func TestANewLeaderExcusesOnlyAFollowerThatHasBeenAway(t *testing.T) {
	for _, steady := range []bool{true, false} {
		p := &pair{followers: followers{each: map[uint64]*progress{}}, leader: 100 * offeredWork}
		p.run(3*time.Second, offeredWork/2, Follower{Steady: steady})
		taken := p.run(10*time.Second, offeredWork/2, Follower{Steady: steady})
		require.Equal(t, steady, taken < 0.5, "it took on %v", taken)
	}
}

func TestALongStepExcusesNoLag(t *testing.T) {
	p := newPair()
	p.run(2*time.Second, 0, Follower{Steady: true})
	p.run(time.Second, offeredWork/2, Follower{Steady: true})
	require.Positive(t, p.limit)
}

func TestANewLeaderBeginsWithTheLimitOfAnother(t *testing.T) {
	for canDo, limits := range map[float64]bool{offeredWork / 4: true, offeredWork: false, 0: false} {
		other := newPair()
		other.run(20*time.Second, canDo, Follower{Steady: true})
		p := &pair{followers: followers{each: map[uint64]*progress{}}, now: other.now}
		p.adopt(other.appendSlow(nil, other.now), p.now)
		taken := p.run(maxLoss, offeredWork/4, Follower{Steady: true})
		require.Equal(t, limits, taken < 0.6, "beside a follower that does %v, it took on %v", canDo, taken)

		p.run(10*time.Second, 2*offeredWork, Follower{Steady: true})
		require.Zero(t, p.limit, "the limit has outlasted its cause")
	}
}
