package check

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// An ownershipInterval is the time in which a shard, or a group of the catalog, may have been in
// charge: from before the last layout that lacked it to the first that lacked it again.
// Around a hand-over two overlap, and a deadline then holds only if both had a majority.
type ownershipInterval struct {
	// first is greater than last for the catalog.
	first, last record.Key
	group       *group
	from, until record.Time
}

// staleLayout is how far behind the node that describes the cluster may be.
const staleLayout = 2 * time.Second

func (l *liveness) findOwnershipIntervals(r *record.Record) {
	byID := map[int]*ownershipInterval{}
	for i, layout := range r.Layouts {
		from := r.Run.Began
		until := record.Never
		if i > 0 {
			from = r.Layouts[i-1].At.Add(-staleLayout)
		}
		if i+1 < len(r.Layouts) {
			until = r.Layouts[i+1].At
		}
		for _, s := range layout.Groups() {
			g := l.group(layout, s, r.Faults)
			t := byID[s.ID]
			if t == nil || t.group != g {
				t = &ownershipInterval{first: s.FirstKey, last: s.LastKey, group: g, from: from}
				byID[s.ID] = t
				l.ownershipIntervals = append(l.ownershipIntervals, t)
			}
			t.until = until
		}
	}
	for _, t := range l.ownershipIntervals {
		l.mark(t.group.inCharge, t.from, t.until)
	}
}

func (l *liveness) groupsWhere(from, until record.Time, match func(*ownershipInterval) bool) (groups []*group) {
	for _, t := range l.ownershipIntervals {
		if t.from <= until && from <= t.until && match(t) && !slices.Contains(groups, t.group) {
			groups = append(groups, t.group)
		}
	}
	return groups
}

// groupsOf returns the groups that may have held key at some moment from one time to another.
func (l *liveness) groupsOf(key record.Key, from, until record.Time) []*group {
	return l.groupsWhere(from, until, func(t *ownershipInterval) bool { return t.first <= key && key <= t.last })
}

// keyUp reports whether key's shard had a live majority from one time to another.
func (l *liveness) keyUp(key record.Key, from, until record.Time) bool {
	return l.allUp(l.groupsOf(key, from, until), from, until)
}

// everyUp reports whether all shards and the catalog had.
func (l *liveness) everyUp(from, until record.Time) bool {
	return l.allUp(l.groupsWhere(from, until, func(*ownershipInterval) bool { return true }), from, until)
}
