package catalog

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/record"
)

func overlayOf(size, perMachine int) *Overlay {
	o := new(Overlay)
	for i := range size {
		o.members = append(o.members, &record.Member{Id: uint64(i + 1), Machine: fmt.Sprint(i / perMachine), Cell: uint32(i%(size/3) + 1)})
	}
	return o
}

// hopsFrom returns the distance of each node that can be reached.
func (o *Overlay) hopsFrom(origin uint64) map[uint64]int {
	hops := map[uint64]int{origin: 0}
	for queue := []uint64{origin}; len(queue) > 0; queue = queue[1:] {
		for _, next := range o.Links(queue[0]) {
			if _, seen := hops[next]; !seen {
				hops[next] = hops[queue[0]] + 1
				queue = append(queue, next)
			}
		}
	}
	return hops
}

func TestTheOverlayHasFewLinksAndShortPaths(t *testing.T) {
	for _, c := range []struct{ size, perMachine, mostHops int }{{48, 1, 4}, {400, 8, 4}, {400, 40, 4}, {999, 1, 6}} {
		o := overlayOf(c.size, c.perMachine)
		for _, node := range o.members {
			links := o.Links(node.Id)
			require.LessOrEqual(t, len(links), 2*rings+3+min(c.perMachine, machineGroup)-1)
			for _, other := range links {
				require.Contains(t, o.Links(other), node.Id)
			}
			hops := o.hopsFrom(node.Id)
			require.Len(t, hops, c.size)
			for _, count := range hops {
				if count > c.mostHops {
					t.Fatalf("%+v: a path has %d hops", c, count)
				}
			}
		}
	}
}

func TestANodeThatLeavesChangesOnlyItsNeighboursLinks(t *testing.T) {
	const leaving = 7
	before := overlayOf(99, 1)
	after := overlayOf(99, 1)
	after.members[leaving-1].Gone = true
	require.Empty(t, after.Links(leaving))
	for _, node := range before.members {
		require.NotContains(t, after.Links(node.Id), uint64(leaving))
		if node.Id != leaving && !slices.Contains(before.Links(node.Id), leaving) {
			require.ElementsMatch(t, before.Links(node.Id), after.Links(node.Id))
		}
	}
}
