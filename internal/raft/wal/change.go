package wal

import (
	"fmt"
	"slices"
)

func (g *Group) changed() bool {
	return g.staged.hardChanged || g.staged.reset != nil || len(g.staged.entries) > 0
}

// submitted returns the hard state, and the indexes of the base and the last entry, that the group will have once its unfinished changes are visible.
func (g *Group) submitted() (hard hardState, base, last uint64) {
	hard = g.hard
	base = g.base.index
	last = g.last()
	for _, c := range g.unfinished {
		if c.reset || c.after.index < base {
			base = c.after.index
		}
		hard = c.hard
		last = c.last().index
	}
	return hard, base, last
}

// submittedID is idAt for that same time.
func (g *Group) submittedID(index uint64) entryID {
	for _, c := range slices.Backward(g.unfinished) {
		if index >= c.after.index {
			return c.idAt(index)
		}
	}
	return g.idAt(index)
}

// takeChange returns what is staged, and empties the stage. The change follows directly on the unfinished ones.
func (g *Group) takeChange() *change {
	s := g.staged
	g.staged = staged{hard: s.hard, recovery: s.recovery, common: s.common, verified: s.verified, floor: s.floor}

	hard, base, last := g.submitted()
	c := &change{owner: g, group: g.id, hard: s.hard, recovery: s.recovery, common: s.common, after: g.submittedID(last), entries: s.entries}
	votes := (s.hard.term != hard.term || s.hard.vote != hard.vote) && (s.skippedTo == 0 || s.hard.term != s.skippedTo)
	advances := len(s.entries) > 0 && !s.carried || s.reset != nil || votes
	c.promises = advances && !g.abstaining || s.promises
	if s.reset != nil {
		c.reset = true
		c.after = *s.reset
		base = s.reset.index
	}
	for len(c.entries) > 0 && c.entries[0].GetIndex() <= base {
		c.entries = c.entries[1:]
	}
	if len(c.entries) > 0 && c.entries[0].GetIndex() <= c.after.index {
		c.after = g.submittedID(c.entries[0].GetIndex() - 1)
	}
	for i, entry := range c.entries {
		if want := c.after.index + 1 + uint64(i); entry.GetIndex() != want {
			panic(fmt.Sprintf("wal: group %d: appending entry %d after %d", g.id, entry.GetIndex(), want-1))
		}
	}
	g.unfinished = append(g.unfinished, c)
	return c
}

// idAt names an entry of a change that has been staged, or the one that those follow.
func (c *change) idAt(index uint64) entryID {
	if index == c.after.index {
		return c.after
	}
	return entryID{index, c.entries[index-c.after.index-1].GetTerm()}
}

// last returns the end of the group's log after a change that has been staged.
func (c *change) last() entryID { return c.idAt(c.after.index + uint64(len(c.entries))) }

// blanks reports whether the change is that of Blank.
func (c *change) blanks() bool { return c.reset && c.last() == entryID{} && c.recovery == Recovery{} }

// apply makes a durable change visible. Finish and replay both use it, so they cannot disagree.
func (g *Group) apply(c *change) {
	// A change can follow an entry that is no longer held because its segment was deleted. That is
	// why it names the entry's term.
	if c.reset || c.after.index < g.base.index || c.after.index > g.last() {
		g.base = c.after
		g.slots = nil
		g.cached = nil
	}
	g.removeAfter(c.after.index)
	g.slots = append(g.slots, c.slots...)
	g.cached = append(g.cached, c.entries...)
	g.hard = c.hard
	g.recovery = c.recovery
	g.common = c.common
	g.hard.commit = min(c.hard.commit, g.last())
}
