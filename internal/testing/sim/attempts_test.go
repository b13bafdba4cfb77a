package sim

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
	"github.com/millrace-io/millrace/internal/transport/router"
)

// routerCounts sums those of all nodes.
func (w *world) routerCounts() (sum router.Counts) {
	for _, n := range w.nodes {
		health, _ := n.health()
		sum.Add(health.Counts)
	}
	return sum
}

// namelessWaiter has no request id. With one, the node would look for a first answer before it refused, and so hide a mistake of its router.
func (w *world) namelessWaiter() record.Request {
	r := w.waiter()
	r.ID = ""
	return r
}

// startOnceEach sends starts through any nodes, and repeats none. It returns how many got each status.
func (w *world) startOnceEach(every, lasting time.Duration) map[int]int {
	statuses := map[int]int{}
	callers := taskGroup{scheduler: &w.scheduler}
	for end := w.now + lasting; w.now < end; w.sleep(every) {
		callers.spawn(func() { statuses[w.call(w.anyNode(), w.namelessWaiter()).Status]++ })
	}
	w.must(w.eventually(time.Minute, callers.idle), "a start never ended")
	return statuses
}

// relayingCallsPlan is for nodes that relay whatever can be relayed.
func relayingCallsPlan(seed uint64, size int) plan {
	p := movingPlan(seed, size)
	p.sizes.DirectPeers = 0
	return p
}

// The disks are nearly full at times, so a start that is refused would be taken a moment earlier or later, or by another leader.
func TestARefusedStartStaysRefusedThoughItsCopiesComeLate(t *testing.T) {
	t.Parallel()
	const lasting = 20 * time.Second
	for _, size := range []int{3, 9} {
		eachSeed(t, fmt.Sprint(size, "-nodes"), func(t *testing.T, seed uint64) {
			var statuses map[int]int
			mustHold(t, relayingCallsPlan(seed, size), func(w *world) {
				defer w.logFault(record.Flood, "", nil, nil)()
				end := w.now + lasting
				for _, n := range w.nodes {
					w.meanwhile(0, func() {
						w.spoilLinksOf(n, &linkQuality{loss: 0.01, repeats: 0.5, reorders: 0.02, delay: oneOf(w.rand, 400*time.Millisecond, 3*time.Second)}, lasting)
					})
					w.meanwhile(0, func() {
						for ; w.now < end; w.sleep(w.between(0, time.Second)) {
							n.space.scarce = w.chance(0.5)
						}
						n.space.scarce = false
					})
				}
				w.meanwhile(time.Second, func() {
					for ; w.now < end; w.sleep(w.between(time.Second, 3*time.Second)) {
						if n := w.anyNode(); w.chance(0.5) {
							w.keepDown(record.Kill, "", n, w.between(0, 200*time.Millisecond))
						} else {
							w.pause(n, w.between(0, time.Second))
						}
					}
				})
				statuses = w.startOnceEach(10*time.Millisecond, lasting)
				w.must(w.eventually(time.Minute, w.storyTasks.idle), "the faults do not end")
			})
			t.Log(statuses)
			require.Greater(t, statuses[http.StatusOK], 200)
			require.Greater(t, statuses[http.StatusServiceUnavailable], 200)
		})
	}
}

// The leader stores some starts, and is back before its caller misses it. It then knows nothing of them, and no disk has room for more.
func TestTheRefusalOfARestartedLeaderIsNotFinal(t *testing.T) {
	t.Parallel()
	eachSeed(t, "6-nodes", func(t *testing.T, seed uint64) {
		mustHold(t, reliablePlan(seed, 6), func(w *world) {
			w.startWaiters()
			w.sleep(6 * time.Second)
			defer w.logFault(record.Flood, "", nil, nil)()
			shard := w.groups()[1]
			leader := shard.nodes[0]
			caller := w.others(shard.nodes...)[0]
			start := func() *record.Call {
				r := w.namelessWaiter()
				r.BusinessID = w.boxWhere(func(g group) bool { return g.id == shard.id })
				return w.call(caller, r)
			}
			w.must(start().OK() && leader.leads(shard.id), "%s does not serve its shard", leader)
			heal := w.cut([]*node{leader}, []*node{caller})
			for range 5 {
				w.meanwhile(0, func() {
					c := start()
					w.must(c.Status != http.StatusServiceUnavailable, "a start that is stored got %s", c.Exchange)
				})
			}
			w.sleep(40 * time.Millisecond)
			for _, n := range shard.nodes {
				n.space.scarce = true
			}
			w.stop(record.Kill, leader)()
			heal()
			w.must(w.eventually(time.Minute, w.storyTasks.idle), "a start never ended")
			for _, n := range shard.nodes {
				n.space.scarce = false
			}
		})
	})
}

// One start is stored and one is refused, and both replies are lost. The disks have no room when they are tried again.
func TestAStartInDoubtIsStillAdmittedOrTrulyRefused(t *testing.T) {
	t.Parallel()
	eachSeed(t, "6-nodes", func(t *testing.T, seed uint64) {
		mustHold(t, reliablePlan(seed, 6), func(w *world) {
			w.startWaiters()
			w.sleep(6 * time.Second)
			defer w.logFault(record.Flood, "", nil, nil)()
			shard := w.groups()[1]
			caller := w.others(shard.nodes...)[0]
			start := func(want int) {
				r := w.namelessWaiter()
				r.BusinessID = w.boxWhere(func(g group) bool { return g.id == shard.id })
				c := w.call(caller, r)
				w.must(c.Status == want, "a start got %s instead of %d", c.Exchange, want)
			}
			setScarce := func(scarce bool) {
				for _, n := range shard.nodes {
					n.space.scarce = scarce
				}
			}
			start(http.StatusOK)
			heal := w.cut(w.others(caller), []*node{caller})
			w.meanwhile(0, func() { start(http.StatusOK) })
			w.sleep(100 * time.Millisecond)
			setScarce(true)
			w.sleep(1500 * time.Millisecond)
			heal()
			w.must(w.eventually(time.Minute, w.storyTasks.idle), "a start never ended")

			w.sleep(2 * time.Second)
			start(http.StatusServiceUnavailable) // This leaves the route fresh, so that the next needs no ping.
			w.sleep(200 * time.Millisecond)
			givenUp := w.routerCounts().GivenUp
			heal = w.cut(w.others(caller), []*node{caller})
			w.meanwhile(0, func() { start(http.StatusServiceUnavailable) })
			w.sleep(100 * time.Millisecond)
			heal()
			w.must(w.eventually(time.Minute, w.storyTasks.idle), "a start never ended")
			w.must(w.routerCounts().GivenUp > givenUp, "the test needs a start in doubt")
			setScarce(false)
		})
	})
}

func TestCallsThatOvertakeEachOtherNeedNoSecondAttempt(t *testing.T) {
	t.Parallel()
	eachSeed(t, "12-nodes", func(t *testing.T, seed uint64) {
		runScript(t, relayingCallsPlan(seed, 12), func(w *world) {
			w.sleep(6 * time.Second)
			w.baseLinkQuality = linkQuality{repeats: 0.3, reorders: 0.3, delay: 10 * time.Millisecond}
			statuses := w.startOnceEach(2*time.Millisecond, 3*time.Second)
			counts := w.routerCounts()
			w.must(len(statuses) == 1 && statuses[http.StatusOK] > 0, "the starts got %v", statuses)
			w.must(counts.GivenUp+counts.Copies == 0 && counts.Inquiries < counts.Attempts/100, "the routers counted %+v", counts)
		})
	})
}

// Some of the starts are for the node that has taken them.
func TestAStartThatWaitsLongForItsLeaderIsSentOnce(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 3} {
		eachSeed(t, fmt.Sprint(size, "-nodes"), func(t *testing.T, seed uint64) {
			runScript(t, reliablePlan(seed, size), func(w *world) {
				w.startWaiters()
				w.sleep(6 * time.Second)
				before := w.routerCounts()
				began := w.now
				for _, n := range w.nodes {
					n.slowSyncsFor(1500*time.Millisecond, 4*time.Second, w.now)
				}
				statuses := w.startOnceEach(time.Millisecond, 100*time.Millisecond)
				after := w.routerCounts()
				w.must(w.now-began > 2500*time.Millisecond && statuses[http.StatusOK] == 100, "the starts got %v in %s", statuses, w.now-began)
				w.must(after.GivenUp+after.Copies == before.GivenUp+before.Copies, "the routers counted %+v, and then %+v", before, after)
			})
		})
	}
}
