package dispatch

import (
	"cmp"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/wire"
)

// A shard is told of each wanted type again after retellAfter, and of at most wantedPerTick in a tick.
const retellAfter, wantedPerTick = 10 * time.Second, 256

// An overfullShard has more job types than its leader offers of its own accord. It is told for which ones workers wait.
type overfullShard struct {
	id uint64
	// toldAt is when it was last told of each type that is wanted now.
	toldAt   map[string]time.Duration
	inFlight bool
}

func (d *Dispatcher) setOverfull(shard uint64, overfull bool) {
	d.overfull = slices.DeleteFunc(d.overfull, func(s *overfullShard) bool { return s.id == shard })
	if overfull {
		d.overfull = append(d.overfull, &overfullShard{id: shard, toldAt: map[string]time.Duration{}})
	}
}

func (d *Dispatcher) sendWanted(now time.Duration) {
	if len(d.overfull) == 0 {
		return
	}
	var wanted []string
	for _, t := range d.all {
		if len(t.polls)+len(t.demand) > 0 {
			wanted = append(wanted, t.jobType)
		}
	}
	for _, s := range d.overfull {
		if !s.inFlight {
			d.tell(s, s.dueAmong(wanted, now), now)
		}
	}
}

// dueAmong returns the wanted types of which the shard is to be told now. Those of which it has never heard come first.
func (s *overfullShard) dueAmong(wanted []string, now time.Duration) (due []string) {
	stillWanted := map[string]time.Duration{}
	for _, jobType := range wanted {
		at, told := s.toldAt[jobType]
		if told {
			stillWanted[jobType] = at
		}
		if !told || now-at >= retellAfter {
			due = append(due, jobType)
		}
	}
	s.toldAt = stillWanted
	slices.SortStableFunc(due, func(a, b string) int { return cmp.Compare(s.toldAt[a], s.toldAt[b]) })
	return due[:min(len(due), wantedPerTick)]
}

func (d *Dispatcher) tell(s *overfullShard, types []string, now time.Duration) {
	if len(types) == 0 {
		return
	}
	s.inFlight = true
	d.call(s.id, &wire.Lease{Wanted: types}, fetchTimeout, func(reply *wire.Reply, _ bool) {
		s.inFlight = false
		if wasServed(reply) {
			for _, jobType := range types {
				s.toldAt[jobType] = now
			}
		}
	})
}
