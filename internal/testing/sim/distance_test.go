package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// regionLag is half of the round trip between regions.
const regionLag = 35 * time.Millisecond

// moveApart puts each of some nodes in a region of its own. The lags of a link's two ends add up.
func (w *world) moveApart(lag time.Duration, nodes ...*node) {
	for _, n := range nodes {
		n.lag = lag
	}
}

// offerStarts returns how many starts were refused, and how long the slowest that was accepted took.
func (w *world) offerStarts(process string, perSecond int, lasting time.Duration) (refused int, slowest time.Duration) {
	all(w, make([]int, perSecond*int(lasting/time.Second)), func(int) {
		w.sleep(w.between(0, lasting))
		sent := w.now
		switch _, response := w.exchange(w.anyNode(), startOf(process)); response.Code {
		case api.Code_RESOURCE_EXHAUSTED:
			refused++
		case api.Code_OK:
			slowest = max(slowest, w.now-sent)
		default:
			w.must(false, "a start got %v", response)
		}
	})
	return refused, slowest
}

func TestAdmissionTellsDistanceFromLoad(t *testing.T) {
	t.Parallel()
	// The nodes can take about 250 of these starts a second.
	const light, flood = 90, 600
	mustTellApart := func(w *world) {
		refused, _ := w.offerStarts("heavy", light, 5*time.Second)
		w.must(refused == 0, "%d starts of a light load were refused", refused)
		refused, slowest := w.offerStarts("heavy", flood, loadLasts)
		w.must(refused > flood && slowest < 1500*time.Millisecond, "a flood had %d starts refused, and one took %s", refused, slowest)
	}
	for name, script := range map[string]func(*world){
		"three regions": func(w *world) {
			w.moveApart(regionLag/2, w.nodes...)
			w.sleep(11 * time.Second)
			mustTellApart(w)
		},
		"the disk of the near follower dies": func(w *world) {
			w.moveApart(regionLag, w.nodes[2])
			w.sleep(11 * time.Second)
			w.killDisk(w.nodes[1])
			w.offerStarts("heavy", 5, 15*time.Second)
			refused, _ := w.offerStarts("heavy", light/2, 5*time.Second)
			w.must(refused == 0, "%d starts of a light load were refused", refused)
		},
		"the links grow longer in a flood": func(w *world) {
			w.meanwhile(time.Second, func() { w.moveApart(regionLag/2, w.nodes...) })
			refused, slowest := w.offerStarts("heavy", flood, 12*time.Second)
			w.must(refused > 4*flood && slowest < 1500*time.Millisecond, "a flood had %d starts refused, and one took %s", refused, slowest)
			w.sleep(3 * time.Second)
			mustTellApart(w)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := simulate(t, slowPlan(), logs(), func(w *world) {
				w.awaitReady()
				w.deploy(sketched("heavy", scriptOf10ms+"start -> work -> end"))
				for range 20 {
					w.command(startOf("heavy"))
				}
				script(w)
			})
			require.Empty(t, w.failures)
		})
	}
}
