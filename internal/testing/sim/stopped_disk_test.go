package sim

import (
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// whileBusy runs a script once the batch interval is 5 ms, and starts come so often that every round has to wait.
// It returns how long each start took.
func (w *world) whileBusy(script func()) (took map[record.Key]time.Duration) {
	took = map[record.Key]time.Duration{}
	w.revise(w.nodes[0], 1)
	for range 20 {
		w.startRevised(w.nodes[0])
	}
	w.sleep(10 * time.Second)
	for w.nodes[0].process.BatchInterval() != 5*time.Millisecond {
		w.sleep(10 * time.Millisecond)
	}
	callers := taskGroup{scheduler: &w.scheduler}
	done := false
	callers.spawn(func() {
		for ; !done; w.sleep(w.about(700 * time.Microsecond)) {
			callers.spawn(func() {
				began := w.now
				c := w.call(w.anyNode(), w.identify(record.Request{Op: record.Start, Process: revised}))
				w.must(c.OK(), "a start got %s", c.Exchange)
				took[c.Key] = w.now - began
			})
		}
	})
	w.sleep(100 * time.Millisecond)
	script()
	done = true
	w.must(w.eventually(time.Minute, callers.idle), "a start never ended")
	return took
}

func quickDisksPlan(seed uint64) plan {
	p := reliablePlan(seed, 3)
	p.syncLatency = time.Millisecond
	return p
}

func TestNoStartWaitsForAFollowersDiskThatStops(t *testing.T) {
	t.Parallel()
	for name, loadGoesOn := range map[string]time.Duration{"load-goes-on": 200 * time.Millisecond, "load-ends": 0} {
		eachSeed(t, name, func(t *testing.T, seed uint64) {
			mustHold(t, quickDisksPlan(seed), func(w *world) {
				took := w.whileBusy(func() {
					w.slowSyncs(w.nodes[1], time.Hour, 150*time.Millisecond)
					w.sleep(loadGoesOn)
				})
				var longest time.Duration
				for key, d := range took {
					if w.shardOf(key).nodes[0] != w.nodes[1] { // A leader applies nothing that it has not stored.
						longest = max(longest, d)
					}
				}
				w.must(0 < longest && longest < 50*time.Millisecond, "a start took %s", longest)
			})
		})
	}
}
