package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/lane"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// trunkLoad is what the mean node does while it takes 500 starts a second.
type trunkLoad struct {
	// frames are those of a second to nodes of other cells, and median is the time of a start.
	frames float64
	median time.Duration
}

func trunksUnderLoad(t *testing.T, lanes lane.Count, directPeers int) (load trunkLoad) {
	p := reliablePlan(1, 12)
	p.lanes = lanes
	p.sizes.DirectPeers = directPeers
	p.cores = 3
	w := simulate(t, p, logs(), func(w *world) {
		w.awaitReady()
		w.deploy(sketched("long", "work: serviceTask; job long\nstart -> work -> end"))
		var took []time.Duration
		startFor := func(d time.Duration) {
			callers := taskGroup{scheduler: &w.scheduler}
			for end := w.now + d; w.now < end; w.sleep(w.about(2 * time.Millisecond / time.Duration(len(w.nodes)))) {
				callers.spawn(func() {
					began := w.now
					_, response := w.exchange(w.anyNode(), startOf("long"))
					w.must(response.GetCode() == api.Code_OK, "a start got %v", response)
					took = append(took, w.now-began)
				})
			}
			w.eventually(time.Minute, callers.idle)
		}
		framesToOtherCells := func() (sum int) {
			for _, n := range w.nodes {
				for other, l := range n.links {
					if m := w.catalog(); m.MemberAt(n.address).Cell != m.MemberAt(other.address).Cell {
						sum += l.frames
					}
				}
			}
			return sum
		}
		w.sleep(30*time.Second - w.now) // The batch interval goes by the time.
		startFor(time.Second / 2)
		took = nil
		before := framesToOtherCells()
		startFor(time.Second)
		slices.Sort(took)
		load = trunkLoad{float64(framesToOtherCells()-before) / float64(len(w.nodes)), took[len(took)/2]}
	})
	require.Empty(t, w.failures)
	t.Logf("%d lanes: %.0f frames, median %s", lanes, load.frames, load.median)
	return load
}

func TestLanesAddNoFramesBeyondTheCell(t *testing.T) {
	t.Parallel()
	for name, directPeers := range map[string]int{"direct": 20, "relayed": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			one := trunksUnderLoad(t, 1, directPeers)
			three := trunksUnderLoad(t, 3, directPeers)
			require.Less(t, three.frames, 1.05*one.frames)
			require.Less(t, three.median, one.median*5/4)
		})
	}
}
