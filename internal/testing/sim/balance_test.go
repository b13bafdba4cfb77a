package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/testing/short"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// The machines could carry the load together, but the slowest cannot lead its share. They were alike when the cluster was founded.
func TestLeadsLeaveAMachineThatHasBecomeSlow(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	const load = 33
	w := simulate(t, parcelPlan(len(spreadOfSpeeds)), logs(), func(w *world) {
		w.awaitReady()
		w.deploy(sketched("parcel", parcelSketch))
		for i, node := range w.rand.Perm(len(w.nodes)) {
			w.nodes[node].slowdown = 1 / spreadOfSpeeds[i]
		}
		defer w.logFault(record.Flood, "machines of unequal speed", nil, nil)()
		w.offerParcels(w.nodes, w.nodes[0], load, 10*time.Second)
		elections := len(w.elections)
		sent := w.offerParcels(w.nodes, w.nodes[0], load, 15*time.Second)
		t.Logf("%d accepted and %d refused", len(sent.accepted), sent.refused)
		w.must(200*sent.refused < len(sent.accepted), "%d starts were accepted and %d refused", len(sent.accepted), sent.refused)
		w.must(len(w.elections) == elections, "there were %d more elections", len(w.elections)-elections)
	})
	require.Empty(t, w.failures)
}

// One node's work takes far longer than the meter says, as it does for timers whose instances are on the disk.
func TestNoLeadPassesToAFullNodeOfTheSameSpeed(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	w := simulate(t, parcelPlan(3), logs(), func(w *world) {
		w.awaitReady()
		w.deploy(sketched("parcel", parcelSketch))
		defer w.logFault(record.Flood, "an overload", nil, nil)()
		w.offerParcels(w.nodes, w.nodes[0], 3*parcelCapacity, 10*time.Second)
		elections := len(w.elections)
		w.nodes[0].unmetered = 2
		w.offerParcels(w.nodes, w.nodes[0], 3*parcelCapacity, 30*time.Second)
		w.must(len(w.elections) == elections, "there were %d elections", len(w.elections)-elections)
	})
	require.Empty(t, w.failures)
}
