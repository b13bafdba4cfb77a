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

// weigh gives the catalog measurements that are within a twentieth, and reports whether it has acted on them.
func (h *plannedCatalog) weigh(speeds map[uint64]float64) bool {
	measured := map[uint64]Speed{}
	for _, node := range h.Weighable() {
		usual := speeds[node] * (0.97 + 0.06*h.random.Float64())
		measured[node] = Speed{Low: usual * 0.95, Usual: usual, High: usual * 1.05}
	}
	change, _ := h.Weigh(measured)
	if change != nil {
		h.commit(change)
		h.settle()
	}
	return change != nil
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

func TestWeighingFreesTheClusterFromItsSlowestMachine(t *testing.T) {
	short.Skip(t)
	// Cells that borrow nodes from smaller zones gain least.
	for name, gain := range map[string]float64{"no zones": 2, "three zones": 2, "zones 50:25:25": 1.5} {
		for _, nodes := range []int{12, 48, 400} {
			h := newPlannedCatalog(t, founders(nodes, 2, layouts[name]))
			speeds := spreadOfSpeeds(nodes, h.random)
			before := h.capacity(speeds)
			require.True(t, h.weigh(speeds))
			after := h.capacity(speeds)
			t.Logf("%s: capacity %.2f, then %.2f; %s", name, before, after, h)
			require.Greater(t, after, gain*before)
			for range 5 {
				require.False(t, h.weigh(speeds), "the same machines are weighed again")
			}
		}
	}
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
				speeds := spreadOfSpeeds(len(nodes), random)
				h := newPlannedCatalog(t, nodes[:len(nodes)-2])
				h.weigh(speeds)
				require.False(t, h.weigh(speeds), "seed %d", seed)
				h.join(nodes[len(nodes)-2:]...)
				h.lose(1 + random.Uint64N(6))
				h.settle()
				h.weigh(speeds)
				require.False(t, h.weigh(speeds), "seed %d", seed)
			}
		})
	}
}

func TestMachinesThatKeepChangingMakeABoundedNumberOfShards(t *testing.T) {
	short.Skip(t)
	h := newPlannedCatalog(t, founders(24, 2, layouts["three zones"]))
	for round := range 100 {
		speeds := spreadOfSpeeds(24, h.random)
		h.weigh(speeds)
		if slices.Contains([]int{1, 2, 5, 10, 30, 100}, round+1) {
			t.Logf("after %d weighings: capacity %.2f; %s", round+1, h.capacity(speeds), h)
		}
	}
	require.LessOrEqual(t, len(h.Shards), 6*48)
}

func TestNothingIsWeighedWithoutAClearGain(t *testing.T) {
	h := newPlannedCatalog(t, founders(12, 2, layouts["three zones"]))
	with := func(odd Speed) map[uint64]Speed {
		measured := map[uint64]Speed{}
		for _, node := range h.Weighable() {
			measured[node] = Speed{1, 1, 1}
		}
		measured[5] = odd
		return measured
	}
	for name, odd := range map[string]Speed{"a little slow": {0.9, 0.9, 0.9}, "slow at times": {0.3, 0.4, 1}, "fast": {2, 2, 2}} {
		change, _ := h.Weigh(with(odd))
		require.Nil(t, change, name)
	}

	slow := with(Speed{0.3, 0.35, 0.4})
	change, _ := h.Weigh(slow)
	h.commit(change)
	require.EqualValues(t, 35, h.Listing(founders(12, 2, layouts["three zones"])[4]).Speed, "a restart keeps the speed")
	change, _ = h.Weigh(with(Speed{0.1, 0.1, 0.1}))
	require.Nil(t, change, "the shards have yet to move")
}
