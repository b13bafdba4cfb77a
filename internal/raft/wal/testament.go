package wal

import "slices"

// Testaments.
//
// The problem: a replica that has lost its data folder does not know how much it had acknowledged. A file on another
// disk cannot say, because that may have been set back too.
//
// The invariant: the mark has a testament only for a group that was verified in that state, and has promised nothing since.
// A mark is never stale, and so neither is a testament.

// A Testament says that a group's log held all that it had ever acknowledged, and where it ended.
type Testament struct{ Incarnation, Term, LastIndex, LastTerm uint64 }

type groupTestament struct {
	group uint64
	Testament
}

// incarnationWord is the place in a Recovery of the replica's own incarnation.
const incarnationWord = 1

func newTestament(group uint64, last entryID, hard hardState, recovery Recovery) groupTestament {
	return groupTestament{group, Testament{recovery[incarnationWord], hard.term, last.index, last.term}}
}

// Testament returns the group's, which may be that of a log that is gone. It is zero if there is none.
func (g *Group) Testament() Testament {
	for _, t := range g.log.testaments {
		if t.group == g.id {
			return t.Testament
		}
	}
	return Testament{}
}

// addTestament is for a group that is verified after the batch. Its change, if it has one, is the batch's latest.
func (b *Batch) addTestament(g *Group) {
	last := g.idAt(g.last())
	if n := len(b.changes); n > 0 && b.changes[n-1].group == g.id {
		last = b.changes[n-1].last()
	}
	b.testaments = append(b.testaments, newTestament(g.id, last, g.staged.hard, g.staged.recovery))
}

// keepTestaments adds the earlier ones that the batch neither replaces nor makes untrue.
func (b *Batch) keepTestaments() {
	for _, t := range b.log.testaments {
		_, verified := slices.BinarySearch(b.verified, t.group)
		if !verified && !slices.ContainsFunc(b.changes, func(c *change) bool { return c.group == t.group && (c.promises || c.blanks()) }) {
			b.testaments = append(b.testaments, t)
		}
	}
}

// outruns reports whether Open has found more than a testament names, as after a crash between a batch and its mark.
// Whatever Open has found may be acknowledged from then on.
func (l *Log) outruns(t groupTestament) bool {
	return slices.ContainsFunc(l.groups, func(g *Group) bool {
		return g.id == t.group && (t.Term < g.hard.term || entryID{t.LastIndex, t.LastTerm}.before(g.idAt(g.last())))
	})
}
