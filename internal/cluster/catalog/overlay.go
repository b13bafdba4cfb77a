package catalog

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// machineGroup is the most nodes of one machine that are all linked to each other.
const machineGroup = 8

// rings is how many random rings the overlay has. Each gives a node two links.
const rings = 3

// An Overlay is the graph through which nodes relay each other's frames. A node has the same few
// links in a cluster of any size:
//
//   - The other nodes of its cells, since it sends them Raft's packets anyway.
//   - Other nodes of its machine, since packets to them are cheap. They thereby share the machine's links.
//   - Its two neighbours on each of a few rings, which pass through all nodes in a pseudorandom order. A second cell takes the place of the last ring.
//
// The paths in a random graph are almost as short as in any graph of its degree, and the loss of a few
// nodes hardly lengthens them. A node that joins or leaves changes only its own neighbours' links.
type Overlay struct {
	members []*record.Member
	// links is indexed by node id. It is built on first use, because a small cluster never needs it.
	links [][]uint64
	once  sync.Once
}

// Links returns a node's neighbours in the graph. A node that is gone has none.
func (o *Overlay) Links(node uint64) []uint64 {
	o.once.Do(o.build)
	if node >= uint64(len(o.links)) {
		return nil
	}
	return o.links[node]
}

func (o *Overlay) build() {
	o.links = make([][]uint64, len(o.members)+1)
	present := slices.DeleteFunc(slices.Clone(o.members), (*record.Member).GetGone)
	machines := map[string][]*record.Member{}
	for _, node := range present {
		if len(machines[node.Machine]) == machineGroup {
			machines[node.Machine] = nil
		}
		for _, other := range machines[node.Machine] {
			o.link(node, other)
		}
		machines[node.Machine] = append(machines[node.Machine], node)
	}
	for ring := range rings {
		order := shuffled(present, ring)
		if ring == rings-1 {
			order = slices.DeleteFunc(order, func(node *record.Member) bool { return node.SecondCell != 0 })
		}
		for i, node := range order {
			o.link(node, order[(i+1)%len(order)])
		}
	}
	cells, _ := cellsOf(present)
	second, _ := cellsBy(present, secondCell)
	for _, c := range slices.Concat(cells, second) {
		for i, node := range c {
			for _, other := range c[:i] {
				o.link(node, other)
			}
		}
	}
}

func (o *Overlay) link(a, b *record.Member) {
	if a != b && !slices.Contains(o.links[a.Id], b.Id) {
		o.links[a.Id] = append(o.links[a.Id], b.Id)
		o.links[b.Id] = append(o.links[b.Id], a.Id)
	}
}

// shuffled returns nodes in the order of one ring. The order of any two does not depend on the others.
func shuffled(nodes []*record.Member, ring int) []*record.Member {
	return slices.SortedFunc(slices.Values(nodes), func(a, b *record.Member) int { return cmp.Compare(placeOnRing(a, ring), placeOnRing(b, ring)) })
}

func placeOnRing(node *record.Member, ring int) uint64 {
	var key [9]byte
	binary.LittleEndian.PutUint64(key[:], node.Id)
	key[8] = byte(ring)
	return xxhash.Sum64(key[:])
}
