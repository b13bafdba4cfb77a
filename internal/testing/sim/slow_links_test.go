package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/testing/short"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// slowLinks delays all that a node sends and receives by so much each way, and keeps it in order.
func (w *world) slowLinks(n *node, lag time.Duration) (heal func()) {
	end := w.logFault(record.Delay, "each way "+lag.String(), []*node{n}, nil)
	w.history.Faults[len(w.history.Faults)-1].LagMs = lag.Milliseconds()
	n.lag += lag
	return func() {
		n.lag -= lag
		end()
	}
}

func TestANodeBehindSlowLinksCostsTheOthersNoAnswer(t *testing.T) {
	t.Parallel()
	for _, lag := range []time.Duration{200 * time.Millisecond, 700 * time.Millisecond, 900 * time.Millisecond} {
		eachSeed(t, fmt.Sprint(lag), func(t *testing.T, seed uint64) {
			p := reliablePlan(seed, 3)
			p.cores = 3
			mustHold(t, p, func(w *world) {
				slow := w.nodes[seed%3]
				leadsAny := func() bool {
					return slices.ContainsFunc(w.groups(), func(g group) bool { return slow.leads(g.id) })
				}
				w.startWaiters()
				w.must(w.eventually(time.Minute, leadsAny), "%s leads nothing", slow)
				heal := w.slowLinks(slow, lag)
				callers := taskGroup{scheduler: &w.scheduler}
				for end := w.now + 8*time.Second; w.now < end; w.sleep(25 * time.Millisecond) {
					callers.spawn(func() {
						began := w.now
						c := w.call(oneOf(w.rand, w.others(slow)...), w.waiter())
						w.must(c.OK() && w.now-began < 5*time.Second, "a start got %s after %s", c.Exchange, w.now-began)
					})
				}
				w.eventually(time.Minute, callers.idle)
				w.must(!leadsAny(), "%s still leads", slow)
				heal()
				w.must(w.eventually(15*time.Second, leadsAny), "%s does not take the lead back", slow)
			})
		})
	}
}

func TestSeedsWithSlowLinks(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(seed uint64) plan { return withSlowLinks(drawPlan(seed)) }, max(1, *seedCount/20))
}

func TestSeedsWithSlowRelays(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	runSeeds(t, func(seed uint64) plan { return withSlowLinks(drawRelayingPlan(seed)) }, max(1, *seedCount/50))
}

// withSlowLinks makes every third fault a node behind slow links.
func withSlowLinks(p plan) plan {
	slow := fault{strike: func(w *world) {
		heal := w.slowLinks(w.anyNode(), w.between(100*time.Millisecond, 1300*time.Millisecond))
		w.sleep(2 * w.faultDuration())
		heal()
	}}
	p.deck = append(p.deck, slices.Repeat([]fault{slow}, (len(p.deck)+1)/2)...)
	return p
}

// Every shard keeps a quick majority, but some calls have no way round the slow relays.
func TestSeveralSlowRelaysBreakNoBoundOnTime(t *testing.T) {
	t.Parallel()
	eachSeed(t, "12-nodes", func(t *testing.T, seed uint64) {
		p := reliablePlan(seed, 12)
		p.sizes.DirectPeers = 0
		p.length = 15 * time.Second
		p.storyGap = 100 * time.Millisecond
		mustHold(t, p, func(w *world) {
			w.sleep(5 * time.Second)
			w.meanwhile(0, w.tellStories)
			w.sleep(3 * time.Second)
			slow := w.nodesThatShareNoGroup(2 + int(seed%3))
			const longestLag = 1300 * time.Millisecond
			end := w.logFault(record.Delay, "relays", slow, nil)
			w.history.Faults[len(w.history.Faults)-1].LagMs = longestLag.Milliseconds()
			for _, n := range slow {
				n.lag = w.between(100*time.Millisecond, longestLag)
			}
			w.sleep(10 * time.Second)
			for _, n := range slow {
				n.lag = 0
			}
			w.sleep(3 * time.Second) // Their last slow frames are still under way.
			end()
		})
	})
}

// nodesThatShareNoGroup draws up to so many.
func (w *world) nodesThatShareNoGroup(most int) (drawn []*node) {
	for candidates := w.others(); len(candidates) > 0 && len(drawn) < most; {
		n := oneOf(w.rand, candidates...)
		drawn = append(drawn, n)
		peers := w.groupPeers(n)
		candidates = without(candidates, func(other *node) bool { return other == n || slices.Contains(peers, other) })
	}
	return drawn
}

// The other two replicas are quick, and can elect one of themselves.
func TestALeaderBehindLossyLinksCostsTheOthersNoAnswer(t *testing.T) {
	t.Parallel()
	eachSeed(t, "5-nodes", func(t *testing.T, seed uint64) {
		p := plainPlan(seed, 5)
		p.storyGap = 150 * time.Millisecond
		p.length = 20 * time.Second
		mustHold(t, p, func(w *world) {
			w.sleep(7 * time.Second)
			w.meanwhile(0, w.tellStories)
			leader := w.byAddress[w.layout().Address(w.layout().Shards[0].Leader)]
			w.spoilLinksOf(leader, &linkQuality{loss: 0.4, reorders: 0.5, delay: time.Second}, p.length)
		})
	})
}
