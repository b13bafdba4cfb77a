package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

const dozeSketch = "doze: intermediateCatchEvent; duration =duration(span)\n"

// crawlingPlan has nodes that are 2,000 times as slow as real ones, which keeps the storms small.
func crawlingPlan() plan {
	p := withSeed(slowPlan(), 1)
	p.timePerWork = 20 * time.Microsecond
	return p
}

func (w *world) spanUntil(due time.Duration) []byte {
	return fmt.Appendf(nil, `{"span":"PT%.3fS"}`, (due - w.now).Seconds())
}

// startDozer sends one start whose timer is to be due at some time. It returns zero if that is refused for being crowded.
func (w *world) startDozer(processID string, due time.Duration) uint64 {
	start := startOf(processID)
	start.RequestId = w.fresh("id")
	start.GetStart().Variables = w.spanUntil(due)
	_, response := w.exchange(w.anyNode(), start)
	w.must(response.GetCode() == api.Code_OK || response.GetReason() == api.Reason_TIMERS_CROWDED, "a start got %v", response)
	return response.GetKey()
}

// startDozers returns the instances that were accepted.
func (w *world) startDozers(processID string, due time.Duration, starts int) (accepted []uint64) {
	for range starts {
		if key := w.startDozer(processID, due); key != 0 {
			accepted = append(accepted, key)
		}
	}
	w.must(w.now < due, "the starts took too long")
	return accepted
}

// awaitStorm returns how long after their due time the timers of the youngest instances were seen to have fired. That
// includes the time for applying an entry, which the times in a journal do not.
func (w *world) awaitStorm(naps []uint64, due time.Duration) time.Duration {
	w.sleep(max(0, due-w.now))
	for _, key := range naps[len(naps)-12:] {
		for len(w.eventsOf(key, "TIMER_FIRED")) == 0 {
			w.sleep(100 * time.Millisecond)
		}
	}
	return w.now - due
}

// stormBesideALostMachine offers 1,500 timers for one instant, at which a machine is lost and the others crawl.
func stormBesideALostMachine(t *testing.T, loading plan) (accepted int, latest time.Duration) {
	var naps []uint64
	w := simulate(t, loading, logs(), func(w *world) {
		w.awaitReady()
		due := w.now + 5*time.Minute
		w.deploy(sketched("nap", dozeSketch+"start -> doze -> end"))
		naps = w.startDozers("nap", due, 1500)
		w.sleep(due - w.now)
		w.timePerWork = crawlingPlan().timePerWork
		restart := w.stop(record.Kill, w.nodes[0])
		latest = w.awaitStorm(naps, due)
		w.sleep(time.Minute)
		restart()
		w.awaitReady()
		latest = max(latest, w.latestTimerOf(naps))
	})
	require.Empty(t, w.failures)
	t.Logf("%d starts were accepted, and the latest timer was %s late", len(naps), latest)
	return len(naps), latest
}

func TestAStormOfTimersIsOnTimeWhenAMachineIsLost(t *testing.T) {
	t.Parallel()
	accepted, latest := stormBesideALostMachine(t, crawlingPlan())
	require.LessOrEqual(t, latest, promisedDelay)
	require.Greater(t, accepted, 200)
}

// The simulation has no cold caches. Nodes that slow down when the timers are due stand in for them.
func TestAStormOfTimersIsOnTimeOnNodesThatAreColdByThen(t *testing.T) {
	t.Parallel()
	accepted, latest := stormBesideALostMachine(t, withSeed(slowPlan(), 1))
	require.Equal(t, 1500, accepted)
	require.LessOrEqual(t, latest, 15*time.Second, knownissue.Worse)
	knownissue.Expect(t, "night-misses-5s", `is not less than or equal to "5s"`, func(t testing.TB) { require.LessOrEqual(t, latest, promisedDelay) })
}

func TestNodesWhoseStoresOutgrowTheirMemoryAcceptSmallerStorms(t *testing.T) {
	t.Parallel()
	p := crawlingPlan()
	p.timePerWork /= 2
	warm, _ := stormBesideALostMachine(t, p)
	p.sizes.WarmStores = 1
	cold, latest := stormBesideALostMachine(t, p)
	require.Positive(t, cold)
	require.Less(t, cold, warm/2)
	require.LessOrEqual(t, latest, promisedDelay)
}

// All the instances have been started before the first of them sets its timer.
func TestAStormOfTimersThatRunningInstancesSetIsOnTime(t *testing.T) {
	t.Parallel()
	const instances = 4000
	var latest time.Duration
	w := simulate(t, crawlingPlan(), logs(), func(w *world) {
		w.awaitReady()
		w.deploy(sketched("nap", "plan: serviceTask; job plan\n"+dozeSketch+"start -> plan -> doze -> end"))
		var naps []uint64
		for range instances {
			naps = append(naps, w.command(startOf("nap")).Key)
		}
		due := w.now + 5*time.Minute
		for planned := 0; planned < instances; {
			for _, job := range w.activate("plan", 100) {
				result := completionOf(job)
				result.GetCompleteJob().Variables = w.spanUntil(due)
				w.must(w.command(result).Code == api.Code_OK, "a running instance was refused")
				planned++
			}
		}
		latest = w.awaitStorm(naps, due)
		w.sleep(time.Minute)
		latest = max(latest, w.latestTimerOf(naps))
	})
	require.Empty(t, w.failures)
	t.Logf("the latest timer was %s late", latest)
	require.LessOrEqual(t, latest, 45*time.Second, knownissue.Worse)
	knownissue.Expect(t, "unfit-timers-accepted", `is not less than or equal to "5s"`, func(t testing.TB) { require.LessOrEqual(t, latest, promisedDelay) })
}

func TestACrowdedDueTimeRefusesOnlyItsOwnStartsAlsoUnderANewLeader(t *testing.T) {
	t.Parallel()
	var later, others, again []uint64
	w := simulate(t, crawlingPlan(), logs(), func(w *world) {
		w.awaitReady()
		due := w.now + time.Hour
		w.deploy(sketched("nap", dozeSketch+"start -> doze -> end"), sketched("other", dozeSketch+"start -> doze -> end"))
		w.startDozers("nap", due, 1000)
		w.must(len(w.startDozers("nap", due, 30)) == 0, "the test needs a due time that is crowded on all shards")
		later = w.startDozers("nap", due+time.Minute, 30)
		others = w.startDozers("other", due, 30)
		for _, n := range w.nodes {
			w.stop(record.Kill, n)()
			w.awaitReady()
		}
		w.sleep(time.Minute)
		w.startDozers("nap", due, 400)
		again = w.startDozers("nap", due, 30)
	})
	require.Empty(t, w.failures)
	require.Len(t, later, 30)
	require.Len(t, others, 30)
	require.Empty(t, again)
}

// The starts are cheap, and all come before the first of their timers is due. The scripts take each shard 20 s.
func TestTheTimersOfAcceptedStartsFireInTimeHoweverCostlyTheirSteps(t *testing.T) {
	t.Parallel()
	const hold, starts = 10 * time.Second, 600
	for name, dueAt := range map[string]func(began, now time.Duration) time.Duration{
		"at one instant":   func(began, _ time.Duration) time.Duration { return began + hold + time.Second },
		"after a duration": func(_, now time.Duration) time.Duration { return now + hold },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var naps []uint64
			var latest time.Duration
			var completed int
			w := simulate(t, withSeed(slowPlan(), 1), logs(), func(w *world) {
				w.awaitReady()
				w.deploy(sketched("nap", "work: scriptTask; script n =count(for i in 1..15000 return i)\n"+workAfterDeadline))
				began := w.now
				for range starts {
					w.meanwhile(hold, func() { naps = append(naps, w.startDozer("nap", dueAt(began, w.now))) })
				}
				w.sleep(2 * time.Minute)
				latest = w.latestTimerOf(naps)
				for _, key := range naps {
					completed += len(w.eventsOf(key, "INSTANCE_COMPLETED"))
				}
			})
			require.Empty(t, w.failures)
			t.Logf("the latest timer was %s late", latest)
			require.LessOrEqual(t, latest, promisedDelay)
			require.Equal(t, starts, completed)
		})
	}
}

// The simulation charges nothing for serving HTTP. Nodes that slow down after they have accepted a steady load stand in
// for those whose callers or neighbours take most of their CPU time.
func TestTimersAreOnTimeWhileOthersTakeMostOfTheCPUTime(t *testing.T) {
	t.Parallel()
	var latest time.Duration
	w := simulate(t, withSeed(slowPlan(), 1), logs(), func(w *world) {
		w.awaitReady()
		w.deploy(sketched("nap", dozeSketch+"start -> doze -> end"))
		const starts, spacing = 2000, time.Millisecond
		first := w.now + 5*time.Minute
		var naps []uint64
		for n := range starts {
			naps = append(naps, w.startDozers("nap", first+time.Duration(n)*spacing, 1)...)
		}
		w.must(len(naps) == starts, "only %d starts were accepted", len(naps))
		w.sleep(first - w.now)
		w.timePerWork = crawlingPlan().timePerWork
		w.sleep(time.Minute)
		latest = w.latestTimerOf(naps)
	})
	require.Empty(t, w.failures)
	require.LessOrEqual(t, latest, 20*time.Second, knownissue.Worse)
	knownissue.Expect(t, "starved-nodes-fire-late", `is not less than or equal to "5s"`, func(t testing.TB) { require.LessOrEqual(t, latest, promisedDelay) })
}

// Each start is too small to show that the nodes are slow.
func TestNodesWithBusyNeighboursAcceptOnlyAStormThatTheyCanFire(t *testing.T) {
	t.Parallel()
	p := withSeed(slowPlan(), 1)
	p.timePerWork = 10 * time.Nanosecond
	p.neighbours = 299
	var naps []uint64
	var latest time.Duration
	w := simulate(t, p, logs(), func(w *world) {
		w.awaitReady()
		w.deploy(sketched("nap", dozeSketch+"start -> doze -> end"))
		due := w.now + 10*time.Minute
		naps = w.startDozers("nap", due, 12_000)
		w.sleep(due + time.Minute - w.now)
		latest = w.latestTimerOf(naps)
	})
	require.Empty(t, w.failures)
	t.Logf("%d starts were accepted, and the latest timer was %s late", len(naps), latest)
	require.LessOrEqual(t, latest, promisedDelay)
	require.Greater(t, len(naps), 1000)
}

// wideStormBesideALostMachine offers more multi-instances than fit, with a timer in each item. The nodes have measured their speed by then.
func wideStormBesideALostMachine(t *testing.T, items int) (latest time.Duration) {
	var naps []uint64
	offered := 3000 / items
	w := simulate(t, crawlingPlan(), logs(), func(w *world) {
		w.awaitReady()
		w.deploy(sketched("other", dozeSketch+"start -> doze -> end"), sketched("nap",
			fmt.Sprintf("all: subProcess; each item =for i in 1..%d return i\n  %s  begin: startEvent\n  begin -> doze\nstart -> all -> end", items, dozeSketch)))
		w.startDozers("other", w.now+time.Hour, 1500)
		due := w.now + 5*time.Minute
		for range offered {
			naps = append(naps, w.startDozers("nap", due, 1)...)
			w.sleep(time.Duration(items) * 20 * time.Millisecond)
		}
		w.sleep(due - w.now)
		restart := w.stop(record.Kill, w.nodes[0])
		w.sleep(time.Minute)
		restart()
		for _, key := range naps {
			fired := w.eventsOf(key, "TIMER_FIRED")
			w.must(len(fired) == items, "%d timers of instance %d have fired", len(fired), key)
			for _, e := range fired {
				latest = max(latest, e.Time.Sub(e.DueAt))
			}
		}
	})
	require.Empty(t, w.failures)
	t.Logf("%d with %d items were accepted, and the latest timer was %s late", len(naps), items, latest)
	require.Less(t, len(naps), offered, "the storm is not full")
	return latest
}

func TestAFullStormOfTimersInMultiInstancesIsOnTime(t *testing.T) {
	t.Parallel()
	for _, items := range []int{1, 5, 20, 50} {
		require.LessOrEqual(t, wideStormBesideALostMachine(t, items), promisedDelay)
	}
}
