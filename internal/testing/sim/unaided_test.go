package sim

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// harmlessFaults are those that a cluster must get over without an operator, whenever they come.
var harmlessFaults = map[string]func(w *world){
	"blackout": func(w *world) { w.stopAll(record.Reboot, w.nodes...)() },
	"kill-all": func(w *world) { w.stopAll(record.Kill, w.nodes...)() },
	"reboot":   func(w *world) { w.stop(record.Reboot, w.anyNode())() },
	"rolling-reboot": func(w *world) {
		for _, n := range w.nodes {
			w.stop(record.Reboot, n)()
			w.sleep(w.between(0, 300*time.Millisecond))
		}
	},
}

// No order to found is given here, so a fault that made one necessary would leave the nodes waiting.
func TestAFaultWhileAClusterIsFoundedNeedsNoOperator(t *testing.T) {
	t.Parallel()
	for name, fault := range harmlessFaults {
		for _, size := range []int{1, 3} {
			eachSeed(t, fmt.Sprint(name, "-", size), func(t *testing.T, seed uint64) {
				p := plainPlan(seed, size)
				p.onLoopback = true
				v := simulate(t, p, logs(), func(w *world) {
					for w.catalog().Version() == 0 && !w.chance(0.0005) {
						w.sleep(time.Millisecond)
					}
					w.sleep(w.between(0, oneOf(w.rand, time.Millisecond, 20*time.Millisecond, 400*time.Millisecond)))
					fault(w)
					w.awaitReady()
					w.open()
					w.mustKeep(w.startWaiters())
					w.close()
				}).judge()
				if v.details != "" {
					t.Fatal(v.details)
				}
			})
		}
	}
}

func TestAFaultDuringAMoveNeedsNoOperator(t *testing.T) {
	t.Parallel()
	faults := map[string]func(w *world){"wipe": func(w *world) { w.comeBack(record.Reboot, w.anyNode(), nil) }}
	maps.Copy(faults, harmlessFaults)
	for name, fault := range faults {
		eachSeed(t, name, func(t *testing.T, seed uint64) {
			p := movingPlan(seed, 3)
			p.joinList = 3
			mustHold(t, p, func(w *world) {
				starts := w.startWaiters()
				w.join(oneOf(w.rand, 1, 3))
				w.awaitMove()
				w.sleep(w.between(0, oneOf(w.rand, 200*time.Millisecond, 1500*time.Millisecond)))
				fault(w)
				w.settle(settleLimit)
				w.awaitReady()
				w.mustKeep(starts)
			})
		})
	}
}
