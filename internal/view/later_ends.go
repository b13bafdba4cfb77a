package view

import (
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// laterEnds tells which instances have ended since the shard's first answer to a search by end. Those keep their
// places among the ones that have not ended, because the cursor may have passed their new ones.
//
// The times of commits never fall. So it is enough to know the time of the next commit, and what changed at just that time.
type laterEnds struct {
	// next is the change to look at, or zero if there is no need to.
	next uint64
	// from is the time of the first commit after the first answer, or zero if there is none.
	from int64
	// atFrom has the instances that changed at that time, and after the first answer.
	atFrom map[uint64]bool
}

// begin takes the shard's part of the cursor's first position.
func (l *laterEnds) begin(first []*api.Progress) {
	if len(first) > 0 {
		l.next = first[0].Change + 1
		l.atFrom = map[uint64]bool{}
	}
}

func (l *laterEnds) has(key uint64, endedAt int64) bool {
	return l.from != 0 && (endedAt > l.from || endedAt == l.from && l.atFrom[key])
}

// findLaterEnds reports whether the step may go on.
func (s *Search) findLaterEnds() (goOn bool) {
	l := &s.later
	v := s.view
	for l.next != 0 && l.next <= v.shard.LastChange() {
		if s.stepIsOver() {
			return false
		}
		l.next = max(l.next, v.shard.TrimmedChange())
		v.changes = v.shard.AppendChanges(v.changes[:0], l.next)
		l.next++
		s.Charge(costOfRow + costOfChange*time.Duration(len(v.changes)))
		var at int64
		for _, c := range v.changes {
			if at == 0 && c.Events > 0 {
				s.Charge(costOfRow)
				at = v.shard.TimeOfEvent(c.Instance, c.Version)
			}
		}
		if l.from == 0 {
			l.from = at
		}
		if at > l.from {
			l.next = 0
		} else if at != 0 {
			for _, c := range v.changes {
				l.atFrom[c.Instance] = l.atFrom[c.Instance] || c.Events > 0
			}
		}
	}
	return true
}
