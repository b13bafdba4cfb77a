package dispatch

import (
	"math"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/wire"
)

// A node knows the priority of each source's next job from hints and replies. It draws only on the sources with the highest,
// and has each keep the jobs that are below another's. A shard that is slow to answer holds back no other.

// topPriority returns the priority below which no source is drawn on.
func (t *typeState) topPriority(slow map[uint64]bool) int32 { return t.highestExcept(nil, slow) }

func (t *typeState) highestExcept(except *source, slow map[uint64]bool) int32 {
	highest := int32(math.MinInt32)
	if !t.ranked {
		return highest
	}
	for _, s := range t.sources {
		if s != except && s.priority > highest && !slow[s.shard] && !s.late {
			highest = s.priority
		}
	}
	return highest
}

// floorFor returns the lowest priority that a source is to give, or nil for any.
func (t *typeState) floorFor(s *source, slow map[uint64]bool) *int32 {
	if floor := t.highestExcept(s, slow); floor > math.MinInt32 {
		return new(floor)
	}
	return nil
}

// notePriority takes what a reply says of a source's next job. A hint that has come meanwhile may be newer.
func (d *Dispatcher) notePriority(t *typeState, s *source, reply *wire.Reply, hinted bool) {
	if !reply.GetMore() {
		return
	}
	if !hinted || reply.NextPriority > s.priority {
		s.priority = reply.NextPriority
	}
	t.ranked = t.ranked || s.priority != 0
	t.extendTurn(s, reply.Contended)
}

// contendedTurns is how many turns in a row a shard gets while several keys wait there. With one each, the shards that have
// only a big customer's jobs would take most turns from those that still have a small one's.
const contendedTurns = 4

func (t *typeState) extendTurn(s *source, contended bool) {
	s.turns = (s.turns + 1) % contendedTurns
	if !contended {
		s.turns = 0
	}
	if s.turns == 0 {
		return
	}
	if at := slices.Index(t.sources, s); at > 0 {
		copy(t.sources[1:], t.sources[:at])
		t.sources[0] = s
	}
}

// reprioritize follows the highest priority of a shard that is led from here. A rise is news to every node.
func (d *Dispatcher) reprioritize(t *typeState, s *supply, priority int32) {
	var r *route
	if priority > s.priority {
		s.repeats = 0
		r = new(route)
	}
	s.priority = priority
	d.addSource(t, s.shard, priority, r)
}

// watch lets the polls go on to lower priorities if a source does not answer the fetch that is being sent.
func (d *Dispatcher) watch(t *typeState, s *source) {
	if !t.ranked {
		return
	}
	answers := s.answers
	d.Loop.After(gatherFor, func() {
		if s.answers == answers {
			s.late = true
			d.match(t)
		}
	})
}
