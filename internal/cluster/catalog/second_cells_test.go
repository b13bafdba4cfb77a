package catalog

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// peers returns the nodes with which each node shares a shard.
func (m *Map) peers() map[uint64][]uint64 {
	peers := map[uint64][]uint64{}
	for _, shard := range m.Shards {
		for _, node := range shard.Replicas {
			peers[node] = append(peers[node], shard.Replicas...)
		}
	}
	for node, all := range peers {
		peers[node] = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(all))), func(id uint64) bool { return id == node })
	}
	return peers
}

// requireLeadsCanFlow demands that shards link each node to most of the others, and to few directly.
func (h *plannedCatalog) requireLeadsCanFlow(mostPeers int) {
	peers := h.peers()
	reached := []uint64{h.active()[0].Id}
	for i := 0; i < len(reached); i++ {
		require.LessOrEqual(h.t, len(peers[reached[i]]), mostPeers)
		for _, peer := range peers[reached[i]] {
			if !slices.Contains(reached, peer) {
				reached = append(reached, peer)
			}
		}
	}
	require.Len(h.t, reached, len(h.active()))
}

func TestEachNodeOfANewClusterHasFourPeers(t *testing.T) {
	for _, name := range []string{"no zones", "three zones", "four to a machine"} {
		for _, nodes := range []int{24, 48, 399} {
			for _, cores := range []uint32{2, 3, 8} {
				h := newPlannedCatalog(t, founders(nodes, cores, layouts[name]))
				h.requireInShape()
				h.requireLeadsCanFlow(4)
				require.Len(t, h.Shards, nodes*int(cores))
				for node, peers := range h.peers() {
					require.Len(t, peers, 4, "%s, %d nodes", name, nodes)
					require.Subset(t, h.Overlay.Links(node), peers)
				}
			}
		}
	}
}

// meanHops returns the mean length of the overlay's paths.
func (m *Map) meanHops() float64 {
	sum := 0
	for _, node := range m.Members {
		for _, hops := range m.Overlay.hopsFrom(node.Id) {
			sum += hops
		}
	}
	return float64(sum) / float64(len(m.Members)*(len(m.Members)-1))
}

func TestASecondCellLengthensNoPathsOfTheOverlay(t *testing.T) {
	for _, nodes := range []int{24, 48, 399} {
		one := newPlannedCatalog(t, founders(nodes, 1, layouts["three zones"])).meanHops()
		two := newPlannedCatalog(t, founders(nodes, 2, layouts["three zones"])).meanHops()
		t.Logf("%d nodes: %.2f hops with one cell, and %.2f with two", nodes, one, two)
		require.Less(t, two, 1.03*one)
	}
}

func TestSmallClustersAndSmallNodesHaveOneCell(t *testing.T) {
	for nodes, cores := range map[int]uint32{21: 8, 48: 1} {
		for _, peers := range newPlannedCatalog(t, founders(nodes, cores, layouts["no zones"])).peers() {
			require.Len(t, peers, 2)
		}
	}
}

func TestAClusterWithOneCellForEachNodeMovesHalfOfItsShards(t *testing.T) {
	first := Found(1, founders(24, 2, layouts["three zones"]))
	for _, node := range first.Members {
		node.SecondCell = 0
	}
	for i, shard := range first.Shards {
		shard.Replicas = first.Shards[i&^1].Replicas
		shard.InSecondCell = false
	}
	h := &plannedCatalog{Map: new(Map), t: t, random: rand.New(rand.NewPCG(1, 1))}
	h.commit(first)
	h.settle()
	require.Equal(t, 24, h.moves)
	require.Len(t, h.Shards, 48)
	h.requireLeadsCanFlow(4)
}

func TestPeersStayFewWhileAClusterGrowsAndShrinks(t *testing.T) {
	short.Skip(t)
	for _, atOnce := range []int{1, 3, 12} {
		h := newPlannedCatalog(t, founders(12, 2, layouts["no zones"]))
		for added := range slices.Chunk(founders(48, 2, layouts["no zones"])[12:], atOnce) {
			h.join(added...)
			h.settle()
			for _, peers := range h.peers() {
				require.LessOrEqual(t, len(peers), 8)
			}
		}
		for len(h.active()) >= fewestToKeepThem {
			h.lose(h.active()[h.random.IntN(len(h.active()))].Id)
			h.settle()
		}
		require.False(t, slices.ContainsFunc(h.active(), func(node *record.Member) bool { return node.SecondCell != 0 }))
	}
}

func TestSecondCellsComeToRestInEveryLayout(t *testing.T) {
	short.Skip(t)
	for name, where := range layouts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(3) {
				random := rand.New(rand.NewPCG(seed, 0))
				nodes := founders(44, 2+uint32(seed), where)
				if seed == 2 {
					for _, node := range nodes {
						node.Cores = 1 << random.IntN(4)
					}
				}
				random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
				// Nodes that differ in both size and speed may be sorted into other cells right after the founding.
				h := &plannedCatalog{Map: new(Map), t: t, random: random}
				h.commit(Found(1, tried(nodes, spreadOfSpeeds(len(nodes), random), random)[:36]))
				h.settle()
				for added := range slices.Chunk(nodes[36:], 1+random.IntN(4)) {
					h.join(added...)
					h.lose(h.active()[random.IntN(len(h.active()))].Id)
					h.settle()
				}
			}
		})
	}
}
