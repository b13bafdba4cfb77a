package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/testing/knownissue"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// The nodes of one cell are slow, and their frames wait for as long as those of the slowest of 400 real machines did under overload.
func TestOverloadEndsInACellThatIsSlowToAnswer(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	const size, lasting = 18, 20 * time.Second
	p := parcelPlan(size)
	p.sizes.DirectPeers = 0
	var afterwards *parcels
	w := simulate(t, p, logs(), func(w *world) {
		w.awaitReady()
		w.deploy(sketched("parcel", parcelSketch))
		cell := w.groups()[1].nodes
		via := w.others(cell...)
		for _, n := range cell {
			n.slowdown = 3
		}
		w.offerParcels(via, cell[0], parcelCapacity/4, 5*time.Second)

		end := w.now + lasting
		for _, n := range cell {
			w.spawn(func() {
				for ; w.now < end; w.sleep(w.between(time.Second, 3*time.Second)) {
					n.lag = oneOf[time.Duration](w.rand, 10, 10, 400) * time.Millisecond
				}
				n.lag = 0
			})
		}
		sent := w.offerParcels(via, cell[0], 3*parcelCapacity, lasting)
		w.sleep(10 * time.Second)
		afterwards = w.offerParcels(via, cell[0], parcelCapacity/4, 2*time.Second)

		var latest time.Duration
		for sample := range slices.Chunk(sent.accepted, 20) {
			latest = max(latest, w.latestTimerOf(sample[:1]))
		}
		t.Logf("%d accepted, %d refused, and %d afterwards; timers %s late; %+v", len(sent.accepted), sent.refused, afterwards.refused, latest, w.routerCounts())
		w.must(latest <= promisedDelay, "a timer was %s late", latest)
	})
	require.Empty(t, w.failures)
	if afterwards.refused == 0 {
		return // The bug shows for about half of the seeds, by when the cell's leads last changed.
	}
	const symptom = "starts were refused 10 s after the load"
	knownissue.Expect(t, "overload-outlasts-load", symptom, func(t testing.TB) { require.Zero(t, afterwards.refused, symptom) })
}
