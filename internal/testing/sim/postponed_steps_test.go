package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

const startsBehindSteps = 40

// refusedBehindSteps lets a storm of timers lead to scripts over so many items, which take the shards over 30 s. While those are behind,
// it sends startsBehindSteps starts to that process and to a light one, and counts the refusals. Their own timers are an hour away.
func refusedBehindSteps(t *testing.T, seed uint64, instances, items int) (own, others int) {
	refused := map[string]int{}
	w := simulate(t, withSeed(slowPlan(), seed), logs(), func(w *world) {
		w.awaitReady()
		script := fmt.Sprintf("work: scriptTask; script n =count(for i in 1..%d return i)\n", items)
		w.deploy(sketched("nap", dozeSketch+script+"start -> doze -> work -> end"), sketched("light", dozeSketch+"start -> doze -> end"))
		due := w.now + 11*time.Second
		for range instances {
			w.meanwhile(10*time.Second, func() { w.startDozer("nap", due) })
		}
		w.sleep(due + promisedDelay - w.now)
		answered := 0
		for range startsBehindSteps {
			for _, processID := range []string{"nap", "light"} {
				w.spawn(func() {
					start := startOf(processID)
					start.GetStart().Variables = w.spanUntil(w.now + time.Hour)
					if _, response := w.exchange(w.anyNode(), start); response.GetCode() != api.Code_OK {
						w.must(response.GetCode() == api.Code_RESOURCE_EXHAUSTED, "a start got %v", response)
						refused[processID]++
					}
					answered++
				})
			}
			w.sleep(250 * time.Millisecond)
		}
		w.must(w.eventually(time.Minute, func() bool { return answered == 2*startsBehindSteps }), "a start has no answer")
	})
	require.Empty(t, w.failures)
	t.Logf("refused: %v", refused)
	return refused["nap"], refused["light"]
}

func TestPostponedStepsGetTheStartsOfTheirProcessRefused(t *testing.T) {
	t.Parallel()
	own, others := refusedBehindSteps(t, 1, 600, 15_000)
	require.Equal(t, startsBehindSteps, own)
	require.Zero(t, others)
}

func TestVeryCostlyPostponedStepsGetNoStartOfAnotherProcessRefused(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 5; seed++ {
		_, others := refusedBehindSteps(t, seed, 300, 30_000)
		require.Zero(t, others, "seed %d", seed)
	}
}

// costlyCycles starts cycles for some 40 s, five of which fill a shard, and returns how they fell behind.
// An occurrence waits for the script of the one before it, so cycles that fill a shard never catch up.
func costlyCycles(t *testing.T, seed uint64, gap time.Duration) (delays []string) {
	var accepted []uint64
	var latest time.Duration
	w := simulate(t, withSeed(slowPlan(), seed), logs(), func(w *world) {
		w.awaitReady()
		w.deploy(sketched("poll", "hold: serviceTask; job nobody\ntick: boundaryEvent; on hold; non-interrupting; cycle R/PT1S\n"+
			"work: scriptTask; script n =count(for i in 1..15000 return i)\nstart -> hold\ntick -> work -> end"))
		for range 37500 * time.Millisecond / gap {
			start := startOf("poll")
			start.RequestId = w.fresh("id")
			if _, response := w.exchange(w.anyNode(), start); response.GetCode() == api.Code_OK {
				accepted = append(accepted, response.GetKey())
			}
			w.sleep(gap)
		}
		w.sleep(30 * time.Second)
		for _, key := range accepted {
			fired := w.eventsOf(key, "TIMER_FIRED")
			if len(fired) < 25 {
				delays = append(delays, fmt.Sprintf("the cycle of instance %d has fired %d times", key, len(fired)))
			}
			for _, e := range fired {
				latest = max(latest, e.Time.Sub(e.DueAt))
			}
		}
	})
	require.Empty(t, w.failures)
	t.Logf("%d starts were accepted, and the latest timer was %s late", len(accepted), latest)
	require.GreaterOrEqual(t, len(accepted), 6)
	if latest > promisedDelay {
		delays = append(delays, fmt.Sprintf("a timer was %s late", latest))
	}
	return delays
}

func TestCostlyCyclesAreRefusedWhileThoseThatRunAreStillOnTime(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 3; seed++ {
		require.Empty(t, costlyCycles(t, seed, 1500*time.Millisecond), "seed %d", seed)
	}
}

// A shard learns what the cycles cost only from their first occurrences. In about half of the seeds, one is full by then.
func TestCostlyCyclesThatFillAShardWithinTwoPeriodsAreOnTime(t *testing.T) {
	t.Parallel()
	var delays []string
	for seed := uint64(1); seed <= 10 && len(delays) == 0; seed++ {
		delays = costlyCycles(t, seed, 250*time.Millisecond)
	}
	knownissue.Expect(t, "steps-after-timers-late", func(t testing.TB) { require.Empty(t, delays) })
}
