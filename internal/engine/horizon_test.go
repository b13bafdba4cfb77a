package engine

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// splittingShards answer the queries of a round in pages of two, in any order, and split meanwhile. The node knows only the first two.
type splittingShards struct {
	*rand.Rand
	// lastSlots has the last slot of each shard, in order.
	lastSlots []uint32
	// unheard has the slot of the one claim that each of some mailboxes has not heard of.
	unheard  map[uint64]uint32
	inFlight []func()
}

func (s *splittingShards) ask(slots keys.Range, q *record.HorizonQuery, done func(keys.Range, *record.Horizon)) keys.Range {
	if middle := allSlots.Last / 2; slots.First <= middle {
		slots.Last = min(slots.Last, middle)
	}
	s.inFlight = append(s.inFlight, func() { done(slots, s.answer(slots.First, q)) })
	return slots
}

func (s *splittingShards) owner(slot uint32) int {
	n, _ := slices.BinarySearch(s.lastSlots, slot)
	return n
}

func (s *splittingShards) answer(slot uint32, q *record.HorizonQuery) *record.Horizon {
	h := &record.Horizon{Passed: 10, Now: 10, LastSlot: s.lastSlots[s.owner(slot)], LastMailbox: q.LastMailbox}
	for _, mailbox := range slices.Sorted(maps.Keys(s.unheard)) {
		if mailbox < q.FirstMailbox || mailbox > q.LastMailbox || s.owner(s.unheard[mailbox]) != s.owner(slot) {
			continue
		}
		if len(h.Mailboxes) == 2 {
			h.LastMailbox = mailbox - 1
			break
		}
		h.Mailboxes = append(h.Mailboxes, mailbox)
		h.ClaimedSince = append(h.ClaimedSince, 5)
	}
	return h
}

func (s *splittingShards) answerAll() {
	for len(s.inFlight) > 0 {
		if at := s.Uint32N(allSlots.Last); s.IntN(3) == 0 && !slices.Contains(s.lastSlots, at) {
			s.lastSlots = slices.Insert(s.lastSlots, s.owner(at), at)
		}
		n := s.IntN(len(s.inFlight))
		answer := s.inFlight[n]
		s.inFlight = slices.Delete(s.inFlight, n, n+1)
		answer()
	}
}

func TestARoundFindsEveryUnheardClaimAcrossPagesAndSplits(t *testing.T) {
	for seed := range uint64(300) {
		s := &splittingShards{Rand: rand.New(rand.NewPCG(seed, 0)), lastSlots: []uint32{allSlots.Last / 2, allSlots.Last}, unheard: map[uint64]uint32{}}
		var want, held []uint64
		rounds := 0
		r := &horizonRound{ask: s.ask, done: func(left []*horizonWait) {
			rounds++
			for _, w := range left {
				held = append(held, w.mailbox)
			}
		}}
		for mailbox := range uint64(60) {
			isUnheard := s.IntN(2) == 0
			if isUnheard {
				s.unheard[mailbox] = s.Uint32N(allSlots.Last + 1)
			}
			if s.IntN(2) == 0 {
				continue
			}
			r.waits = append(r.waits, &horizonWait{mailbox: mailbox, done: func(int64, bool) {}})
			if isUnheard {
				want = append(want, mailbox)
			}
		}
		r.begin()
		s.answerAll()
		require.Equal(t, 1, rounds, "seed %d", seed)
		require.Equal(t, want, held, "seed %d", seed)
	}
}
