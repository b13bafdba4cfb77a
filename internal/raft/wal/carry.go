package wal

import "math"

// A group can be stuck with entries that it cannot release: it has no majority to commit
// them, or it is sealed and its move cannot end. They would keep every later segment,
// which the node's other groups go on filling. So they are written again at the log's end.

// stuckFactor is how many times SpareBytes must follow a group's newest entry. One that is
// merely idle has checkpointed long before.
const stuckFactor = 3

// carryForward stages the entries of stuck groups. It adds at most half to what is written,
// and a quarter of SpareBytes to one batch.
func (l *Log) carryForward() {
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
		if entries, err := g.Entries(from+1, g.last()+1, math.MaxUint64); err == nil {
			g.staged.entries = entries
			l.carriedTo = l.end + size
		}
	}
}
