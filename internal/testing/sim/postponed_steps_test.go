package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

const startsBehindSteps = 40

// workAfterDeadline leads to an element called work. No leader foresees its cost, since most deadlines never fire.
const workAfterDeadline = "hold: serviceTask; job nobody\ndoze: boundaryEvent; on hold; duration =duration(span)\nstart -> hold\ndoze -> work -> end"

// refusedBehindSteps lets a storm of timers lead to scripts over so many items, which take the shards over 30 s. While those are behind,
// it sends startsBehindSteps starts to that process and to a light one, and counts the refusals. Their own timers are an hour away.
func refusedBehindSteps(t *testing.T, seed uint64, instances, items int) (own, others int) {
	refused := map[string]int{}
	w := simulate(t, withSeed(slowPlan(), seed), logs(), func(w *world) {
		w.awaitReady()
		script := fmt.Sprintf("work: scriptTask; script n =count(for i in 1..%d return i)\n", items)
		w.deploy(sketched("nap", script+workAfterDeadline), sketched("light", dozeSketch+"start -> doze -> end"))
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

// In about half of the seeds, a shard would be full before the first occurrences had shown what they cost.
func TestCostlyCyclesThatFillAShardWithinTwoPeriodsAreOnTime(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 10; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			require.Empty(t, costlyCycles(t, seed, 250*time.Millisecond))
		})
	}
}

var timersBeforeCostlySteps = map[string]string{"at a date": "date =due", "after a duration": "duration PT4S"}

// stormOfCostlySteps offers cheap starts, which all come before the first of their timers is due. The scripts of all would
// take each shard 12 s at the usual speed. It returns how many were accepted, and how late the last of those moved on.
func stormOfCostlySteps(t *testing.T, p plan, timer string) (accepted int, latest time.Duration) {
	return stormOfCostlyStepsIn(t, p, timer, "nap")
}

func stormOfCostlyStepsIn(t *testing.T, p plan, timer string, processes ...string) (accepted int, latest time.Duration) {
	const loading, starts = 3 * time.Second, 4500
	var naps []uint64
	w := simulate(t, p, logs(), func(w *world) {
		w.awaitReady()
		const script = "\nwork: scriptTask; script n =count(for i in 1..15000 return i)\n"
		for _, id := range processes {
			w.deploy(sketched(id, "doze: intermediateCatchEvent; "+timer+script+"start -> doze -> work -> end"), sketched("clock", "start -> end"))
		}
		date := w.eventsOf(w.command(startOf("clock")).Key, "INSTANCE_STARTED")[0].Time.Add(loading + time.Second)
		for n := range starts {
			w.meanwhile(loading, func() {
				start := startOf(processes[n%len(processes)])
				start.GetStart().Variables = fmt.Appendf(nil, `{"due":%q}`, date.UTC().Format(time.RFC3339Nano))
				if _, response := w.exchange(w.anyNode(), start); response.GetCode() != api.Code_RESOURCE_EXHAUSTED {
					w.must(response.GetCode() == api.Code_OK, "a start got %v", response)
					naps = append(naps, response.Key)
				}
			})
		}
		w.sleep(time.Minute)
		for _, key := range naps {
			for w.now < 10*time.Minute && len(w.eventsOf(key, "INSTANCE_COMPLETED")) == 0 {
				w.sleep(10 * time.Second)
			}
			latest = max(latest, w.eventsOf(key, "INSTANCE_COMPLETED")[0].Time.Sub(w.eventsOf(key, "TIMER_FIRED")[0].DueAt))
		}
	})
	require.Empty(t, w.failures)
	t.Logf("%d starts were accepted, and the last instance moved on %s late", len(naps), latest)
	return len(naps), latest
}

func TestStartsAreRefusedBeforeTheStepsAfterTheirTimersWouldBeLate(t *testing.T) {
	t.Parallel()
	for name, timer := range timersBeforeCostlySteps {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := withSeed(slowPlan(), 1)
			p.timePerWork = 10 * time.Nanosecond
			accepted, latest := stormOfCostlySteps(t, p, timer)
			require.LessOrEqual(t, latest, promisedDelay)
			require.Greater(t, accepted, 300)
		})
	}
}

func TestSlowNodesRefuseStartsBeforeTheStepsAfterTheirTimersWouldBeLate(t *testing.T) {
	t.Parallel()
	for name, timer := range timersBeforeCostlySteps {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			accepted, latest := stormOfCostlySteps(t, withSeed(slowPlan(), 1), timer)
			require.Positive(t, accepted)
			require.LessOrEqual(t, latest, promisedDelay)
		})
	}
}

func TestTenProcessesTakeOnNoMoreStepsAfterTimersThanFit(t *testing.T) {
	t.Parallel()
	for name, timer := range timersBeforeCostlySteps {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := withSeed(slowPlan(), 1)
			p.timePerWork = 10 * time.Nanosecond
			accepted, latest := stormOfCostlyStepsIn(t, p, timer, "a", "b", "c", "d", "e", "f", "g", "h", "i", "j")
			require.LessOrEqual(t, latest, promisedDelay)
			require.Greater(t, accepted, 300)
		})
	}
}

// The steps after the deadlines take each shard over 30 s, and the messages need about half of its time.
func TestABacklogOfPostponedStepsLeavesRequestsTheirTime(t *testing.T) {
	t.Parallel()
	const listeners, perSecond, seconds = 300, 120, 25
	failed := map[api.Code]int{}
	var slowest time.Duration
	w := simulate(t, withSeed(slowPlan(), 1), logs(), func(w *world) {
		w.awaitReady()
		w.deploy(sketched("nap", "work: scriptTask; script n =count(for i in 1..3000 return i)\n"+workAfterDeadline),
			sketched("listen", "news: intermediateCatchEvent; message news =\"k\"\nwork: scriptTask; script n =count(for i in 1..1000 return i)\nstart -> news -> work -> news"))
		var keys []uint64
		for range listeners {
			keys = append(keys, w.command(startOf("listen")).Key)
		}
		due := w.now + 11*time.Second
		for range 3000 {
			w.meanwhile(10*time.Second, func() { w.startDozer("nap", due) })
		}
		w.sleep(due - w.now)
		for n := range perSecond * seconds {
			w.meanwhile(seconds*time.Second, func() {
				sent := w.now
				_, response := w.exchange(w.anyNode(), &api.Request{Op: &api.Request_SendMessage{SendMessage: &api.SendMessage{InstanceKey: keys[n%listeners], Name: "news"}}})
				slowest = max(slowest, w.now-sent)
				if response.GetCode() != api.Code_OK {
					failed[response.GetCode()]++
				}
			})
		}
		w.sleep((seconds + 10) * time.Second)
	})
	require.Empty(t, w.failures)
	t.Logf("the slowest message took %s", slowest)
	require.Empty(t, failed)
}
