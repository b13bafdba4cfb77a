package wal

// A group can be stuck with entries that it cannot release: it has no quorum to commit them, or it
// is sealed and its move cannot end. Segments are deleted oldest first, so those entries would keep
// every later segment, while the node's other groups keep adding more. To prevent that, they are
// written again at the end of the log.

// A group counts as stuck once stuckFactor times SpareBytes have been written after its newest
// entry. A group that is merely idle has checkpointed long before that.
const stuckFactor = 3

// carryForward stages the entries of stuck groups again. It increases what is written by half at
// most, and adds at most a quarter of SpareBytes to one batch.
func (l *Log) carryForward() {
	l.carryWaits = false
	longAgo := l.end - stuckFactor*l.options.SpareBytes
	for _, g := range l.groups {
		if g.changed() || !g.needsBefore(longAgo) || g.slots[len(g.slots)-1].position >= longAgo {
			continue
		}
		from := max(g.released, g.base.index)
		size := int64(0)
		for _, s := range g.slots[from-g.base.index:] {
			size += int64(s.size)
		}
		if size > min(l.options.SpareBytes/4, (l.end-l.carriedTo)/2) {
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
		l.carriedTo = l.end + size
	}
}
