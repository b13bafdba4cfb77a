package bench

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func keptIf(kept bool) verdict {
	if kept {
		return withinLimits
	}
	return overLimits
}

func TestSearchEndsOnAHoldJustUnderTheLimit(t *testing.T) {
	for _, c := range []struct{ probes, holds, atLeast float64 }{{7000, 7000, 6660}, {100, 100, 95}, {7000, 6000, 5000}} {
		var lastHeld float64
		found := findLimit(750, blindStride, func(rate float64, hold bool) verdict {
			lastHeld = 0
			if hold {
				lastHeld = rate
				return keptIf(rate <= c.holds)
			}
			return keptIf(rate <= c.probes)
		})
		require.Equal(t, lastHeld, found)
		require.LessOrEqual(t, found, c.holds)
		require.GreaterOrEqual(t, found, c.atLeast)
	}
	require.Zero(t, findLimit(750, blindStride, func(float64, bool) verdict { return overLimits }))
}

func TestOneSlowSpellDoesNotBoundASearch(t *testing.T) {
	for spoiled := range 12 {
		probes := 0
		found := findLimit(750, blindStride, func(rate float64, hold bool) verdict {
			probes++
			return keptIf(rate <= 7000 && (hold || probes != spoiled))
		})
		require.InDelta(t, 6830, found, 170, "probe %d was spoiled", spoiled)
	}
}

func TestTheCapacityHasEveryLimitButThatOnLatency(t *testing.T) {
	m := steadyMeter()
	addStarts(m, 100, time.Second)
	require.Equal(t, overLimits, newReport(Setting{}, m).verdict())
	require.Equal(t, withinLimits, newReport(Setting{AnyLatency: true}, m).verdict())
	m.Requests[kindStart].Refused = 2
	require.False(t, newReport(Setting{AnyLatency: true}, m).WithinLimits)
}

func TestATrialIsLostOnlyIfAPerfectRestWouldNotSaveIt(t *testing.T) {
	for name, c := range map[string]struct {
		slow, refused    int
		anyLatency, lost bool
	}{
		"a bad beginning":         {slow: 150, refused: 15},
		"too many slow":           {slow: 400, lost: true},
		"slow, for the capacity":  {slow: 400, anyLatency: true},
		"too many refused or not": {refused: 40, anyLatency: true, lost: true},
	} {
		bad := steadyMeter()
		addStarts(bad, c.slow, 101*time.Millisecond)
		bad.Requests[kindStart].Refused = int64(c.refused)
		both := []map[kind]outlook{bad.outlooks(c.anyLatency), steadyMeter().outlooks(c.anyLatency)}
		require.Equal(t, c.lost, isLost(both, 0.1), name)
	}
}

func TestALostTrialOffersNothingMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRun(t.Context(), *testWorkload(), Config{Generators: 1, Progress: io.Discard})
		defer r.abort(nil)
		m := steadyMeter()
		addStarts(m, 10_000, time.Second)
		m.Start = time.Now()
		m.Duration = 10 * time.Minute
		m.givenUp = make(chan struct{})
		require.Equal(t, probeDuration, r.giveUpIfLost(m))
		require.False(t, r.sleepInTrial(m, m.Start.Add(m.Duration)))
		require.Equal(t, probeDuration, time.Since(m.Start))
	})
}
