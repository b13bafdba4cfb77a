package wal

// A group can be stuck with entries that it cannot release: it has no quorum to commit them, or it
// is sealed and its move cannot end. Segments are deleted oldest first, so those entries would keep
// every later segment, while the node's other groups keep adding more. To prevent that, they are
// written again at the end of the log.

// A group counts as stuck once stuckFactor times SpareBytes have been written after its newest
// entry. A group that is merely idle has checkpointed long before that.
const stuckFactor = 3

func (g *Group) isStuck(held *extent) bool {
	longAgo := held.end - stuckFactor*g.lane.options.SpareBytes
	return g.needsBefore(longAgo) && g.slots[len(g.slots)-1].position < longAgo
}

// isTimeToCarry is true once for each segment, and while a carry waits for a read.
func (l *Lane) isTimeToCarry(held *extent) bool {
	return l.carryWaits || l.carriedIn != held.newestNumber()
}

// carryForward stages the entries of stuck groups again. It increases what is written by half at
// most, and adds at most a quarter of SpareBytes to one part.
func (l *Lane) carryForward(held *extent) {
	l.carryWaits = false
	l.carriedIn = held.newestNumber()
	for _, g := range l.own {
		if g.changed() || len(g.unfinished) > 0 || !g.isStuck(held) {
			continue
		}
		from := max(g.released, g.base.index)
		size := int64(0)
		for _, s := range g.slots[from-g.base.index:] {
			size += int64(s.size)
		}
		if size > min(l.options.SpareBytes/4, (held.end-l.carriedTo.Load())/2) {
			continue
		}
		entries, err := g.Entries(from+1, g.last()+1, uint64(size))
		if err != nil {
			continue
		}
		if uint64(len(entries)) < g.last()-from {
			l.carryWaits = true
			continue
		}
		g.staged.entries = entries
		g.staged.carried = true
		l.carriedTo.Store(held.end + size)
	}
}
