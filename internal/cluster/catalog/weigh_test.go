package catalog

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// spreadOfSpeeds returns speeds by node id, in random order, with the quantiles that 400 rented machines had.
func spreadOfSpeeds(nodes int, random *rand.Rand) map[uint64]float64 {
	shares := []float64{0, 0.02, 0.1, 0.25, 0.5, 0.75, 1}
	quantiles := []float64{0.36, 0.69, 0.83, 0.91, 1, 1.08, 1.41}
	speeds := map[uint64]float64{}
	for rank, node := range random.Perm(nodes) {
		q := float64(rank) / float64(nodes-1)
		i, _ := slices.BinarySearch(shares[1:], q)
		speeds[uint64(node+1)] = quantiles[i] + (quantiles[i+1]-quantiles[i])*(q-shares[i])/(shares[i+1]-shares[i])
	}
	return speeds
}

// capacity returns the load at which the first node is full, as a share of what all could do, if no lead is passed on.
func (h *plannedCatalog) capacity(speeds map[uint64]float64) float64 {
	held := map[uint64]float64{}
	for _, shard := range h.Shards {
		for _, node := range shard.Replicas {
			held[node] += holdingCost * size(shard) / keys.Slots / replicasPerGroup
		}
		held[shard.Replicas[0]] += (1 - holdingCost) * size(shard) / keys.Slots
	}
	least := math.Inf(1)
	total := 0.0
	for _, node := range h.active() {
		power := speeds[node.Id] * float64(node.Cores)
		least = min(least, power/held[node.Id])
		total += power
	}
	return least / total
}

// tried gives some nodes first trials that are within a tenth of their speeds. Their ids are not set yet, so it goes by their order.
func tried(nodes []*record.Member, speeds map[uint64]float64, random *rand.Rand) []*record.Member {
	for i, node := range nodes {
		node.FirstTrial = uint32(20_000 * speeds[uint64(i+1)] * (0.9 + random.Float64()/5))
	}
	return nodes
}

func TestANewClusterFitsTheSpeedsOfItsFounders(t *testing.T) {
	short.Skip(t)
	for name, where := range layouts {
		for _, nodes := range []int{7, 12, 48, 400} {
			random := rand.New(rand.NewPCG(1, 2))
			speeds := spreadOfSpeeds(nodes, random)
			blind := newPlannedCatalog(t, founders(nodes, 2, where))
			h := newPlannedCatalog(t, tried(founders(nodes, 2, where), speeds, random))
			h.requireInShape()
			t.Logf("%s: capacity %.2f instead of %.2f; %s", name, h.capacity(speeds), blind.capacity(speeds), h)
			// A small zone has a replica of every shard, and may be the limit either way.
			gain := cmp.Or(map[string]float64{"no zones": 2, "three zones": 1.5}[name], 0.95)
			require.Greater(t, h.capacity(speeds), gain*blind.capacity(speeds))
			require.Len(t, h.Shards, len(blind.Shards))
			for _, group := range h.Groups() {
				require.Greater(t, speeds[h.Favourite(group)], 0.4, "the slowest machine is to lead")
			}
		}
	}
}

func TestNewCellsAreAboutEquallyQuick(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	nodes := tried(founders(96, 2, layouts["three zones"]), spreadOfSpeeds(96, random), random)
	h := newPlannedCatalog(t, nodes[:48])
	h.join(nodes[48:]...)
	h.settle()
	cells, _ := cellsOf(h.active())
	for _, c := range cells {
		require.InDelta(t, usualSpeed, c.summedSpeed()/len(c), 8)
	}
	require.InDelta(t, 36, speedOf(slices.MinFunc(h.Members, func(a, b *record.Member) int { return int(speedOf(a)) - int(speedOf(b)) })), 6)
	restarted := founders(96, 2, layouts["three zones"])[50]
	require.True(t, proto.Equal(h.MemberAt(restarted.PeerAddress), h.Listing(restarted)), "a restart changes the catalog")
}

func TestTheNoiseOfFirstTrialsChangesNothing(t *testing.T) {
	equal := map[uint64]float64{}
	for node := range uint64(12) {
		equal[node+1] = 1
	}
	blind := Found(1, founders(12, 2, layouts["no zones"]))
	for seed := range uint64(20) {
		first := Found(1, tried(founders(12, 2, layouts["no zones"]), equal, rand.New(rand.NewPCG(seed, 0))))
		for _, node := range first.Members {
			node.FirstTrial = 0
		}
		require.True(t, proto.Equal(blind, first))
	}
}

func TestWeighingKeepsTheRulesOfEveryLayout(t *testing.T) {
	short.Skip(t)
	for name, where := range layouts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(6) {
				random := rand.New(rand.NewPCG(seed, 0))
				nodes := founders(9+random.IntN(30), 1+uint32(seed%2), where)
				if seed%3 == 2 {
					for _, node := range nodes {
						node.Cores = 1 << random.IntN(4)
					}
				}
				tried(nodes, spreadOfSpeeds(len(nodes), random), random)
				h := newPlannedCatalog(t, nodes[:len(nodes)-2])
				h.join(nodes[len(nodes)-2:]...)
				h.lose(1 + random.Uint64N(6))
				h.settle()
			}
		})
	}
}
