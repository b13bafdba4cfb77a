package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/testing/short"
	verified "github.com/millrace-io/millrace/internal/tools/verify/record"
)

// spreadOfSpeeds has the least and the greatest speed of 400 rented machines, and ten between them at even steps of rank.
var spreadOfSpeeds = []float64{0.36, 0.82, 0.87, 0.92, 0.95, 0.98, 1.01, 1.04, 1.07, 1.17, 1.29, 1.41}

func TestAClusterIsFoundedForTheSpeedsOfItsMachines(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	const load = 33
	p := parcelPlan(len(spreadOfSpeeds))
	for _, i := range rand.New(rand.NewPCG(p.seed, 0)).Perm(p.size) {
		p.firstSpeeds = append(p.firstSpeeds, spreadOfSpeeds[i])
	}
	w := simulate(t, p, logs(), func(w *world) {
		w.awaitReady()
		w.deploy(sketched("parcel", parcelSketch))
		defer w.logFault(verified.Flood, "machines of unequal speed", nil, nil)()
		w.offerParcels(w.nodes, w.nodes[0], load, 5*time.Second)
		sent := w.offerParcels(w.nodes, w.nodes[0], load, 15*time.Second)
		w.must(200*sent.refused < len(sent.accepted), "%d starts were accepted and %d refused", len(sent.accepted), sent.refused)
		w.must(w.catalog().LastGroup <= uint64(p.size), "shards have moved")
	})
	require.Empty(t, w.failures)
}

func TestSeedsWithWeighing(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	runSeeds(t, drawWeighingPlan, max(1, *seedCount/50))
}
