package store

import (
	"bytes"
	"slices"
	"sort"
)

// maxGaps allows for one table holding the queues of many job types.
const maxGaps = 1024

// gaps are ranges of one table in which a run is known to have no row. Queues are scanned from
// their heads, which is where deleted rows pile up. Without gaps, every scan would step over them
// all again.
//
// A gap stays valid until a checkpoint finishes. The run's source does not change, and a hidden row
// stays hidden, because only writes that hide nothing can be cancelled.
type gaps struct {
	spans []span // sorted, and no two touch
}

type span struct{ from, to []byte }

func gapsOf(byTable map[byte]*gaps, table byte) *gaps {
	g := byTable[table]
	if g == nil {
		g = new(gaps)
		byTable[table] = g
	}
	return g
}

// endOf returns the end of the gap that key is in, or nil.
func (g *gaps) endOf(key []byte) []byte {
	if g == nil {
		return nil
	}
	i := sort.Search(len(g.spans), func(i int) bool { return bytes.Compare(g.spans[i].to, key) > 0 })
	if i == len(g.spans) || bytes.Compare(g.spans[i].from, key) > 0 {
		return nil
	}
	return g.spans[i].to
}

// add records that [from, to) is empty. A nil to is the end of the table.
func (g *gaps) add(from, to []byte) {
	if to == nil {
		to = []byte{from[0] + 1}
	}
	if bytes.Equal(from, to) || bytes.Equal(g.endOf(from), to) {
		return
	}
	if len(g.spans) == maxGaps {
		g.spans = nil
	}
	first := sort.Search(len(g.spans), func(i int) bool { return bytes.Compare(g.spans[i].to, from) >= 0 })
	end := sort.Search(len(g.spans), func(i int) bool { return bytes.Compare(g.spans[i].from, to) > 0 })
	if first < end {
		if lowest := g.spans[first].from; bytes.Compare(lowest, from) < 0 {
			from = lowest
		}
		if highest := g.spans[end-1].to; bytes.Compare(highest, to) > 0 {
			to = highest
		}
	}
	g.spans = slices.Replace(g.spans, first, end, span{bytes.Clone(from), bytes.Clone(to)})
}
