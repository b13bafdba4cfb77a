package shard

import (
	"bytes"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// Most rows need nothing but to be hidden from the other parts of a split; see parting.go.
// What all the parts keep, each puts right here, in its first commit and in sweeps after it.

func (s *Shard) width() uint32 { return s.Slots.Last - s.Slots.First + 1 }

// narrowed reports whether the shard has fewer slots than at its last commit.
func (s *Shard) narrowed() bool { return s.meta.Width != s.width() }

func (s *Shard) narrow() {
	s.meta.Width = s.width()
	// A wait's closing may have come by local mail from what is now another shard.
	s.meta.ClosedThrough = max(s.meta.ClosedThrough, s.meta.Now)
	for _, p := range slices.Clone(s.passes.all()) {
		if !s.Slots.Contains(p.Slot) {
			p.Slot = s.Slots.First
			p.Reached = 0
			p.changed = true
		}
		if p.Walked && !s.any(openings(p)) {
			s.endPass(p)
		}
	}
	s.sweepAt(s.meta.Passed-second, sweepInherited, in(tableInterest))
	s.deliverLocalMail()
}

// reviewInherited goes through the interests from a key on. It lists the shard under its
// own slots for those that it has subscribers of, and has the others withdrawn.
func (s *Shard) reviewInherited(from rowKey) int {
	found := s.firstKeys(bytes.Clone(from), in(tableInterest).end(), rowsPerItem)
	for _, key := range found {
		name := textAt(key, 1)
		interest := s.interest(name)
		if !s.any(in(tableSubscription).text(name)) {
			s.scheduleReview(name, interest)
			continue
		}
		// The new mail may replace the registration that the waits are held for.
		epoch := s.nextSerial()
		if !interest.Listening {
			interest.Epoch = epoch
			s.saveInterest(name, interest)
		}
		s.post(s.directoryMail(name, epoch, false))
	}
	if len(found) == rowsPerItem {
		s.sweepAt(s.meta.Passed-second, sweepInherited, after(found[len(found)-1]))
	}
	return len(found)
}

// counted returns the instances of a finished detour, if it is this part's to report them.
func (s *Shard) counted(heard *record.SeenSignal) uint64 {
	if s.Slots.Contains(heard.Slot) {
		return heard.Reached
	}
	return 0
}
