package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/lane"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// timersThrough plays a fault while timers fall due, ten a second for its first ten seconds. It returns how late
// the latest of them was, by the time in its journal.
func timersThrough(t *testing.T, seed uint64, fault func(w *world)) time.Duration {
	return timersOnPlanThrough(t, reliablePlan(seed, 3), fault)
}

func timersOnPlanThrough(t *testing.T, p plan, fault func(w *world)) (latest time.Duration) {
	w := simulate(t, p, logs(), func(w *world) {
		w.awaitReady()
		w.deploy(sketched("nap", "doze: intermediateCatchEvent; duration PT10S\nstart -> doze -> end"))
		w.sleep(5 * time.Second)
		var naps []uint64
		for end := w.now + 10*time.Second; w.now < end; w.sleep(100 * time.Millisecond) {
			naps = append(naps, w.command(startNap()).Key)
		}
		fault(w)
		w.sleep(10 * time.Second)
		latest = w.latestTimerOf(naps)
	})
	require.Empty(t, w.failures)
	t.Logf("the latest timer was %s late", latest)
	return latest
}

func (w *world) latestTimerOf(instances []uint64) (latest time.Duration) {
	for _, key := range instances {
		fired := w.eventsOf(key, "TIMER_FIRED")
		w.must(len(fired) == 1, "the timer of instance %d has fired %d times", key, len(fired))
		for _, e := range fired {
			latest = max(latest, e.Time.Sub(e.DueAt))
		}
	}
	return latest
}

// The links slow down by degrees, or else the first silence would start an election.
func TestALeaderThatStuttersBehindSlowLinksGivesUpTheLeadInTime(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for _, lag := range []time.Duration{400 * ms, 700 * ms, 960 * ms} {
		eachSeed(t, fmt.Sprint(lag), func(t *testing.T, seed uint64) {
			latest := timersThrough(t, seed, func(w *world) {
				slow := w.groups()[1].nodes[0]
				for range 4 {
					defer w.slowLinks(slow, lag/4)()
					w.sleep(100 * ms)
				}
				for end := w.now + 12*time.Second; w.now < end; w.sleep(95 * ms) {
					w.pause(slow, 479*ms)
				}
			})
			require.LessOrEqual(t, latest, promisedDelay)
		})
	}
}

// slowPair kills A, and slows the link between B and C for a while.
func slowPair(lag, lasting time.Duration) func(*world) {
	return func(w *world) {
		defer w.stop(record.Kill, w.nodes[0])()
		defer w.slowLinks(w.nodes[1], lag)()
		w.sleep(lasting)
	}
}

func TestTwoReplicasGoOnFiringTimersOverAVerySlowLink(t *testing.T) {
	t.Parallel()
	const ms, lasting = time.Millisecond, time.Minute
	for _, lag := range []time.Duration{760 * ms, 860 * ms, 1300 * ms} {
		eachSeed(t, fmt.Sprint(lag), func(t *testing.T, seed uint64) {
			require.Less(t, timersThrough(t, seed, slowPair(lag, lasting)), lasting/4)
		})
	}
}

// A split vote would cost two more round trips.
func TestTwoReplicasWhoseLinkHasJustSlowedDownNeedOneElection(t *testing.T) {
	t.Parallel()
	eachSeed(t, "860ms", func(t *testing.T, seed uint64) { require.Less(t, timersBehindASlowedLink(t, seed, 1), oneElection) })
}

// oneElection is how late that makes timers behind such a link.
const oneElection = 8200 * time.Millisecond

func timersBehindASlowedLink(t *testing.T, seed uint64, lanes lane.Count) time.Duration {
	p := reliablePlan(seed, 3)
	p.lanes = lanes
	return timersOnPlanThrough(t, p, slowPair(860*time.Millisecond, 30*time.Second))
}

func TestTwoReplicasWithLanesWhoseLinkHasJustSlowedDownNeedOneElection(t *testing.T) {
	t.Parallel()
	var latest time.Duration
	for seed := range uint64(60) {
		latest = max(latest, timersBehindASlowedLink(t, 1+seed, 0))
	}
	require.Less(t, latest, 12*time.Second, knownissue.Worse)
	knownissue.Expect(t, "lanes-recover-later", "is not less than", func(t testing.TB) { require.Less(t, latest, oneElection) })
}

func TestTwoReplicasFireTimersInTimeOverAVerySlowLink(t *testing.T) {
	t.Parallel()
	latest := timersThrough(t, 1, slowPair(860*time.Millisecond, 30*time.Second))
	require.LessOrEqual(t, latest, 20*time.Second, knownissue.Worse)
	knownissue.Expect(t, "slow-pair-late", `is not less than or equal to "5s"`, func(t testing.TB) { require.LessOrEqual(t, latest, promisedDelay) })
}

// startsBesideSlowPair returns the answers to two starts a second through B, long after A has died and the link to C has become slow.
func startsBesideSlowPair(t *testing.T, seed uint64, lag time.Duration, count int) (codes []api.Code) {
	timersThrough(t, seed, func(w *world) {
		w.meanwhile(0, func() { slowPair(lag, 40*time.Second)(w) })
		w.sleep(20 * time.Second)
		for range count {
			w.meanwhile(0, func() {
				_, response := w.exchange(w.nodes[1], startNap())
				codes = append(codes, response.Code)
			})
			w.sleep(500 * time.Millisecond)
		}
		w.sleep(20 * time.Second)
	})
	return codes
}

func TestTwoReplicasAnswerWritesOverAVerySlowLink(t *testing.T) {
	t.Parallel()
	eachSeed(t, "860ms", func(t *testing.T, seed uint64) {
		require.Equal(t, []api.Code{api.Code_OK}, startsBesideSlowPair(t, seed, 860*time.Millisecond, 1))
	})
	eachSeed(t, "700ms", func(t *testing.T, seed uint64) {
		require.Equal(t, []api.Code{api.Code_OK}, slices.Compact(startsBesideSlowPair(t, seed, 700*time.Millisecond, 20)))
	})
}

// The node that takes the starts has no replica of their shard, and is near one of the two.
func TestTwoReplicasAnswerAnotherNodesWritesOverAVerySlowLink(t *testing.T) {
	t.Parallel()
	for slow := 1; slow <= 2; slow++ {
		eachSeed(t, fmt.Sprint("slow-replica-", slow), func(t *testing.T, seed uint64) {
			runScript(t, reliablePlan(seed, 6), func(w *world) {
				w.deploy(sketched("nap", "doze: intermediateCatchEvent; duration PT10S\nstart -> doze -> end"))
				shard := w.shardOf(record.Key(w.command(startNap()).Key))
				defer w.stop(record.Kill, shard.nodes[0])()
				defer w.slowLinks(shard.nodes[slow], 700*time.Millisecond)()
				w.sleep(20 * time.Second)
				var ids []string
				for len(ids) < 10 {
					if id := w.fresh("nap"); w.shardOfBox(id).id == shard.id {
						ids = append(ids, id)
					}
				}
				all(w, ids, func(id string) {
					w.sleep(time.Duration(slices.Index(ids, id)) * time.Second)
					_, response := w.exchange(w.others(shard.nodes...)[0], &api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "nap", BusinessId: id}}})
					w.must(response.Code == api.Code_OK, "a start got %v", response)
				})
			})
		})
	}
}

func TestTwoReplicasAnswerWritesOverAnEvenSlowerLink(t *testing.T) {
	t.Parallel()
	codes := startsBesideSlowPair(t, 1, 1300*time.Millisecond, 20)
	require.Subset(t, []api.Code{api.Code_OK, api.Code_UNKNOWN, api.Code_UNAVAILABLE, api.Code_RESOURCE_EXHAUSTED}, codes)
	knownissue.Expect(t, "slow-pair-late", "api.Code{0, 1", func(t testing.TB) { require.Equal(t, []api.Code{api.Code_OK}, slices.Compact(codes)) })
}

// Whether the leader keeps its quorum depends on the moment at which its links slow down, and on how suddenly.
func TestNoStartThroughAHealthyNodeIsLeftUnknownWhenALeadersLinksSlowDown(t *testing.T) {
	t.Parallel()
	const lag = 650 * time.Millisecond
	slowDowns := map[string]func(w *world, slow *node){
		"by-halves": func(w *world, slow *node) {
			slow.lag = lag / 2
			w.sleep(time.Second)
			slow.lag = lag
		},
	}
	for moment := range time.Duration(8) {
		after := moment * 100 * time.Millisecond
		slowDowns["after-"+after.String()] = func(w *world, slow *node) {
			w.sleep(after)
			slow.lag = lag
		}
	}
	for name, slowDown := range slowDowns {
		eachSeed(t, name, func(t *testing.T, seed uint64) {
			mustHold(t, reliablePlan(seed, 3), func(w *world) {
				shard := w.groups()[1]
				slow := shard.nodes[0]
				w.sleep(10 * time.Second)
				w.must(slow.leads(shard.id), "%s does not lead its shard", slow)
				callers := taskGroup{scheduler: &w.scheduler}
				callers.spawn(func() { slowDown(w, slow) })
				for end := w.now + 8*time.Second; w.now < end; w.sleep(20 * time.Millisecond) {
					callers.spawn(func() {
						c := w.call(w.others(slow)[0], w.waiter())
						w.must(c.OK(), "a start got %s", c.Exchange)
					})
				}
				w.eventually(time.Minute, callers.idle)
				slow.lag = 0
				w.sleep(5 * time.Second)
			})
		})
	}
}

// Some of the starts join a queue before that is seen to be slow.
func TestASlowMachineRefusesStartsPromptly(t *testing.T) {
	t.Parallel()
	var refusals []time.Duration
	w := simulate(t, withSeed(slowPlan(), 1), logs(), func(w *world) {
		w.awaitReady()
		w.deploy(sketched("heavy", scriptOf10ms+"start -> work -> end"))
		for range 20 {
			w.command(startOf("heavy"))
		}
		w.nodes[0].slowApply = 20 * time.Millisecond
		w.repeatedly(1200, func() {
			sent := w.now
			if _, response := w.exchange(w.anyNode(), startOf("heavy")); response.Code == api.Code_RESOURCE_EXHAUSTED {
				refusals = append(refusals, w.now-sent)
			}
		})
		w.must(w.eventually(time.Minute, w.storyTasks.idle), "the load does not end")
	})
	require.Empty(t, w.failures)
	require.NotEmpty(t, refusals)
	require.Less(t, slices.Max(refusals), time.Second)
}

func withSeed(p plan, seed uint64) plan {
	p.seed = seed
	return p
}

func TestAFewTimersThatAnOutageHasMadeLateRefuseNoStarts(t *testing.T) {
	t.Parallel()
	eachSeed(t, "kill", func(t *testing.T, seed uint64) {
		requireNoRefusalsAfter(t, seed, func(w *world) {
			restart := w.stopAll(record.Kill, w.nodes[1:]...)
			w.sleep(time.Minute)
			restart()
		})
	})
}

// A leader that was frozen goes on in the same term.
func TestAFewTimersThatAFreezeHasMadeLateRefuseNoStarts(t *testing.T) {
	t.Parallel()
	eachSeed(t, "pause", func(t *testing.T, seed uint64) {
		requireNoRefusalsAfter(t, seed, func(w *world) {
			w.meanwhile(0, func() { w.pause(w.nodes[1], time.Minute) })
			w.pause(w.nodes[2], time.Minute)
		})
	})
}

// requireNoRefusalsAfter lets a hundred timers fall due during an outage, which takes a majority away for a minute.
func requireNoRefusalsAfter(t *testing.T, seed uint64, outage func(*world)) {
	var refusals []string
	w := simulate(t, reliablePlan(seed, 3), logs(), func(w *world) {
		w.awaitReady()
		w.deploy(sketched("nap", dozeSketch+"start -> doze -> end"))
		begins := w.now + time.Minute
		for due := begins; due < begins+time.Minute; due += 600 * time.Millisecond {
			w.startDozers("nap", due, 1)
		}
		w.sleep(begins - w.now)
		outage(w)
		for end := w.now + 5*time.Second; w.now < end; w.sleep(50 * time.Millisecond) {
			w.meanwhile(0, func() {
				start := startNap()
				start.GetStart().Variables = w.spanUntil(w.now + time.Second)
				if _, response := w.exchange(w.nodes[0], start); response.GetCode() == api.Code_RESOURCE_EXHAUSTED {
					refusals = append(refusals, response.Detail)
				}
			})
		}
		w.sleep(time.Minute)
	})
	require.Empty(t, w.failures)
	require.Empty(t, refusals)
}
