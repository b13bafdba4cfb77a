package sim

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/testing/short"
	verified "github.com/millrace-io/millrace/internal/tools/verify/record"
)

// spreadOfSpeeds has the least and the greatest speed of 400 rented machines, and ten between them at even steps of rank.
var spreadOfSpeeds = []float64{0.36, 0.82, 0.87, 0.92, 0.95, 0.98, 1.01, 1.04, 1.07, 1.17, 1.29, 1.41}

// spreadSpeeds counts as a fault, since an overloaded slow machine is not ready while it is far behind.
func (w *world) spreadSpeeds() (end func()) {
	for i, node := range w.rand.Perm(len(w.nodes)) {
		w.nodes[node].slowdown = 1 / spreadOfSpeeds[i]
	}
	return w.logFault(verified.Flood, "machines of unequal speed", nil, nil)
}

func (w *world) isWeighed() bool {
	return slices.ContainsFunc(w.catalog().Members, func(member *record.Member) bool { return member.Speed != 0 })
}

func TestWeighedCellsCarryMore(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	const load = 33
	// refusedShare is that of a load which the machines could carry together, and the slowest cell cannot with an equal share.
	refusedShare := func(t *testing.T, weighEvery time.Duration) (share float64) {
		p := parcelPlan(len(spreadOfSpeeds))
		p.reshapes = true
		p.weighEvery = weighEvery
		w := simulate(t, p, logs(), func(w *world) {
			w.awaitReady()
			w.deploy(sketched("parcel", parcelSketch))
			defer w.spreadSpeeds()()
			slowest := slices.MaxFunc(w.nodes, func(a, b *node) int { return cmp.Compare(a.slowdown, b.slowdown) })
			for weighEvery > 0 && w.now < 2*time.Minute && cmp.Or(w.catalog().MemberAt(slowest.address).Speed, 100) > 50 {
				w.offerParcels(w.nodes, slowest, load, weighEvery)
			}
			w.settle(settleLimit)
			w.offerParcels(w.nodes, w.nodes[0], load, 5*time.Second)
			sent := w.offerParcels(w.nodes, w.nodes[0], load, 15*time.Second)
			share = float64(sent.refused) / float64(sent.refused+len(sent.accepted))
			t.Logf("rounds of %s: %d accepted and %d refused, on %d shards", weighEvery, len(sent.accepted), sent.refused, len(w.catalog().Shards))
		})
		require.Empty(t, w.failures)
		return share
	}
	t.Run("equal shares", func(t *testing.T) {
		t.Parallel()
		require.Greater(t, refusedShare(t, 0), 0.02)
	})
	t.Run("weighed", func(t *testing.T) {
		t.Parallel()
		require.Less(t, refusedShare(t, 2*time.Second), 0.005)
	})
}

func TestAClusterIsFoundedForTheSpeedsOfItsMachines(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	const load = 33
	p := parcelPlan(len(spreadOfSpeeds))
	p.weighEvery = time.Minute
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

func TestOnlyALastingDifferenceUnderLoadMovesShards(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	const round = 2 * time.Second
	p := reliablePlan(*firstSeed, 6)
	p.reshapes = true
	p.weighEvery = round
	w := simulate(t, p, logs(), func(w *world) {
		w.awaitReady()
		slow := w.nodes[4]
		mustRest := func(rounds time.Duration, why string) {
			version := w.catalog().Version()
			w.sleep(rounds * round)
			w.must(w.catalog().Version() == version, "the catalog has changed for %s", why)
		}
		slow.slowdown = 3
		mustRest(15, "an idle cluster")
		slow.slowdown = 1
		slow.seemsBusy = 1
		mustRest(20, "noise")
		for range 3 {
			slow.slowdown = 10
			mustRest(5, "a spell of slowness")
			slow.slowdown = 1
			mustRest(5, "a spell of slowness")
		}

		slow.slowdown = 3
		w.must(w.eventually(14*round, w.isWeighed), "a machine that stays slow is not weighed")
		w.settle(settleLimit)
		mustRest(25, "machines that have been weighed already")

		slow.slowdown = 1
		w.must(w.eventually(14*round, func() bool { return w.catalog().MemberAt(slow.address).Speed > 80 }), "a machine that has recovered is not used")
		w.settle(settleLimit)
	})
	require.Empty(t, w.failures)
}
