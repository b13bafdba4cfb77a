package mesh

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/lane"
)

// addRings adds random rings through all nodes to the overlay.
func (r *rig) addRings(random *rand.Rand, rings int) {
	size := len(r.nodes) - 1
	for range rings {
		order := random.Perm(size)
		for i := range order {
			a := uint64(order[i] + 1)
			b := uint64(order[(i+1)%size] + 1)
			if !slices.Contains(r.overlay.Links(a), b) {
				(*r.overlay)[a] = append(r.overlay.Links(a), b)
				(*r.overlay)[b] = append(r.overlay.Links(b), a)
			}
		}
	}
}

// A partitioned network drops the frames between sides.
type partitioned struct {
	*node
	side map[string]int
}

func (p partitioned) Send(address string, channel lane.Channel, frame []byte) {
	if p.side[address] == p.side[p.Address(p.Self)] {
		p.node.Send(address, channel, frame)
		p.node.sent = nil
	}
}

// Every node calls every other, whether or not that can be reached. Some of them never relay.
func TestNodesThatCanReachEachOtherDo(t *testing.T) {
	const size, every = 48, 500 * time.Millisecond
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			r := rigOf(size, time.Millisecond)
			r.addRings(random, 1+int(seed%3))
			side := map[string]int{}
			answered := map[[2]uint64]int{}
			for _, n := range r.nodes[1:] {
				n.Network = partitioned{n, side}
				n.DirectPeers = []int{0, 0, 0, size}[random.IntN(4)]
				n.HandleBytes(Call, func(caller uint64, _ []byte) { n.SendTo(caller, ToLane(0), Reply, Batched, text("reply")) })
				n.HandleBytes(Reply, func(from uint64, _ []byte) { answered[[2]uint64{n.Self, from}]++ })
			}
			eachPair := func(f func(from, to *node)) {
				for _, from := range r.nodes[1:] {
					for _, to := range r.nodes[1:] {
						if from != to {
							f(from, to)
						}
					}
				}
			}
			callAll := func(times int) {
				clear(answered)
				for range times {
					eachPair(func(from, to *node) { from.call(to.Self, Batched, "call") })
					r.Advance(every)
				}
			}
			callAll(2)
			sides := 2 + random.IntN(2)
			for _, n := range r.nodes[1:] {
				side[n.Address(n.Self)] = max(0, random.IntN(sides+int(seed%2)*2)-int(seed%2)*2)
			}
			callAll(int(4 * time.Second / every))
			const times = int(2 * directFor / every)
			callAll(times)
			eachPair(func(from, to *node) {
				together := side[from.Address(from.Self)] == side[to.Address(to.Self)]
				require.Equal(t, together, !from.Suspect(to.Self), "whether %d trusts %d", from.Self, to.Self)
				if together {
					require.Equal(t, times, answered[[2]uint64{from.Self, to.Self}], "the answers of %d to %d", to.Self, from.Self)
				}
			})

			clear(side)
			callAll(int(3 * directFor / every))
			for _, n := range r.nodes[1:] {
				clear(n.wroteTo)
			}
			callAll(2)
			eachPair(func(from, to *node) {
				isRelayed := from.DirectPeers == 0 && to.DirectPeers == 0 && len(from.currentRoutes().to(to.Self)) > 1
				require.False(t, isRelayed && from.wroteTo[to.Self], "%d still writes to %d", from.Self, to.Self)
			})
		})
	}
}
