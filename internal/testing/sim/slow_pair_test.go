package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// A is killed, and the link between B and C is slow. They must elect leaders within a few round trips, and keep them.
func TestTwoReplicasElectALeaderOverASlowLink(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for _, lag := range []time.Duration{150 * ms, 300 * ms, 400 * ms, 600 * ms} {
		eachSeed(t, fmt.Sprint(lag), func(t *testing.T, seed uint64) {
			mustHold(t, reliablePlan(seed, 3), func(w *world) {
				b := w.nodes[1]
				c := w.nodes[2]
				starts := w.startWaiters()
				groups := w.groups()
				heal := w.slowLinks(b, lag)
				w.sleep(8 * time.Second)
				restartA := w.stop(record.Kill, w.nodes[0])
				terms := func() (led []uint64) {
					for _, g := range groups {
						for _, n := range []*node{b, c} {
							if r := n.replica(g.id); r.Leading {
								led = append(led, r.Term)
							}
						}
					}
					return led
				}
				// The pre-vote, the vote and the first entry take a round trip each, and a short log one more.
				limit := 2*time.Second + 4*2*lag
				w.must(w.eventually(limit, func() bool { return len(terms()) == len(groups) }), "only %d groups have a leader after %s", len(terms()), limit)
				starts = append(starts, w.insist(w.waiter()))
				w.sleep(20 * time.Second)
				w.must(w.eventually(limit, func() bool { return len(terms()) == len(groups) }), "a group has lost its leader")
				w.must(slices.Max(terms()) < 6, "the terms have risen to %v", terms())
				heal()
				restartA()
				w.awaitReady()
				w.mustKeep(starts)
			})
		})
	}
}
