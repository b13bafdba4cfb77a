package sim

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// refuseStarts has every shard refuse starts, for want of disk space, until the result is called.
func (w *world) refuseStarts() (end func()) {
	endFault := w.logFault(record.Flood, "", nil, nil)
	for _, n := range w.nodes {
		n.space.scarce = true
	}
	w.sleep(2 * time.Second)
	return func() {
		for _, n := range w.nodes {
			n.space.scarce = false
		}
		w.sleep(3 * time.Second)
		endFault()
	}
}

// The first repeats are refused by the leaders, and the later ones by the nodes that shed for them.
func TestOverloadDoesNotHideAStoredStart(t *testing.T) {
	t.Parallel()
	eachSeed(t, "full-disks", func(t *testing.T, seed uint64) {
		p := reliablePlan(seed, 4)
		p.lostReplies = 0
		mustHold(t, p, func(w *world) {
			starts := w.startWaiters()
			starts = append(starts, w.insist(w.identify(record.Request{Op: record.Start, Process: mailroom, Box: w.fresh("box"), Delay: lasting})))
			acceptStarts := w.refuseStarts()
			for _, via := range w.nodes {
				for _, first := range starts {
					again := w.call(via, first.Request)
					w.must(again.OK() && again.Key == first.Key, "the repeat of start %d through %s got %s", first.Key, via, again.Exchange)

					fresh := w.call(via, w.waiter())
					w.must(fresh.Status == http.StatusServiceUnavailable && strings.Contains(fresh.Detail, "no earlier attempt"), "a new start got %s", fresh.Exchange)
				}
			}
			altered := requestFor(starts[0].Request)
			altered.GetStart().Variables = []byte(`{"other":1}`)
			e, _ := w.exchange(w.anyNode(), altered)
			w.must(e.Status == http.StatusUnprocessableEntity, "a request id that was reused got %s", e)
			acceptStarts()
		})
	})
}

func TestARefusalWithoutALookUpSaysSo(t *testing.T) {
	t.Parallel()
	eachSeed(t, "over-budget", func(t *testing.T, seed uint64) {
		mustHold(t, reliablePlan(seed, 3), func(w *world) {
			first := w.startWaiters()[0]
			via := w.anyNode()
			acceptStarts := w.refuseStarts()
			refused := 0
			all(w, make([]struct{}, 300), func(struct{}) {
				req := requestFor(first.Request)
				req.ProbablyNew = true
				e, response := w.exchange(via, req)
				if !e.OK() {
					refused++
					w.must(strings.Contains(e.Detail, "an earlier attempt was not looked for"), "the repeat of a stored start got %s", e)
					return
				}
				w.must(record.Key(response.Key) == first.Key, "the repeat of start %d got key %d", first.Key, response.Key)
			})
			w.must(refused > 0, "a flood of starts is looked up without bound")

			e, _ := w.exchange(via, requestFor(first.Request))
			w.must(e.OK(), "the flood has used up the look-ups of a client that is in doubt: %s", e)
			acceptStarts()
		})
	})
	eachSeed(t, "no-leader", func(t *testing.T, seed uint64) {
		mustHold(t, reliablePlan(seed, 3), func(w *world) {
			first := w.startWaiters()[0]
			restartSecond := w.stop(record.Kill, w.nodes[1])
			restartThird := w.stop(record.Kill, w.nodes[2])
			w.sleep(5 * time.Second)
			w.exchange(w.nodes[0], requestFor(first.Request)) // This one may be sent before the node has noticed.
			e, _ := w.exchange(w.nodes[0], requestFor(first.Request))
			w.must(strings.Contains(e.Detail, "an earlier attempt was not looked for"), "the repeat of a stored start got %s", e)
			restartSecond()
			restartThird()
		})
	})
}
