package shard

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/millrace-io/millrace/internal/schema/keys"
)

// Whatever is kept for a while is listed, when it is stored, under the second in
// which it may go. So nothing is ever searched for old rows. The items of one
// commit and one second share a row.

// The kinds of item, and their arguments.
const (
	sweepJournal   = 'j' // instance
	sweepAnnex     = 'a' // instance
	sweepIDs       = 'i' // instance, its row in the start table
	sweepMessage   = 'm' // message
	sweepBroadcast = 'b' // signal
	sweepHeard     = 'h' // signal, its row
	sweepInterest  = 'n' // name
	sweepInherited = 'N' // the key of the next interest
	sweepTaker     = 't' // the news of a wait's opening
	sweepChanges   = 'c' // the last change to go
	sweepCall      = 'k' // its row
	sweepReferral  = 'r' // its row

	sweepMessageStarts = 'M' // a message of the mailbox; see many_starts.go
	sweepSignalStarts  = 'B' // signal
)

const (
	second = int64(time.Second / time.Millisecond)
	// rowsPerItem bounds what one item deletes before it lists itself again.
	rowsPerItem = 512
	// sweepRowBytes keeps the work of one row small.
	sweepRowBytes = 1024
)

type sweepRow struct {
	due   int64
	items []byte
}

func (s *Shard) sweepAt(at int64, kind byte, argument []byte) {
	due := (at/second + 1) * second
	row := s.sweepRow(due)
	row.items = binary.AppendUvarint(append(row.items, kind), uint64(len(argument)))
	row.items = append(row.items, argument...)
}

// sweepSoon lists an item that is due at once.
func (s *Shard) sweepSoon(kind byte, argument []byte) {
	s.sweepAt(s.meta.Passed-second, kind, argument)
}

// sweepRow returns a row of this commit with room for an item. It tries only the
// last few: a commit has few due times, unless every message has its own.
func (s *Shard) sweepRow(due int64) *sweepRow {
	for n := max(0, len(s.sweeps)-8); n < len(s.sweeps); n++ {
		if row := &s.sweeps[n]; row.due == due && len(row.items) < sweepRowBytes {
			return row
		}
	}
	s.sweeps = append(s.sweeps, sweepRow{due: due})
	return &s.sweeps[len(s.sweeps)-1]
}

func (s *Shard) saveSweeps() {
	for _, row := range s.sweeps {
		s.rows.Insert(in(tableSweep).time(row.due).number(s.nextSerial()), row.items)
		s.meta.SweepFloor = min(s.meta.SweepFloor, row.due)
	}
	s.sweeps = s.sweeps[:0]
}

// runSweeps works through due rows until it has deleted about limit things.
func (s *Shard) runSweeps(limit int) {
	for _, key := range s.takeDue(tableSweep, &s.meta.SweepFloor, limit/4, nil) {
		if limit <= 0 || s.meter.exhausted() {
			s.meta.SweepFloor = int64(number(key[1:]))
			return
		}
		for items := s.rows.Get(key); len(items) > 0; {
			if s.meter.exhausted() {
				s.rows.Put(key, bytes.Clone(items))
				s.meta.SweepFloor = int64(number(key[1:]))
				return
			}
			length, n := binary.Uvarint(items[1:])
			limit -= 1 + s.sweep(items[0], items[1+n:][:length])
			items = items[1+n+int(length):]
		}
		s.rows.Delete(key)
	}
}

// sweep handles one item, and returns how many rows it deleted if that can be many.
func (s *Shard) sweep(kind byte, argument []byte) (deleted int) {
	if !s.owns(sweepOwners[kind](&s.Config, nil, argument)) {
		return 0
	}
	again := false
	switch kind {
	case sweepJournal:
		s.forgetJournal(number(argument))
	case sweepAnnex:
		instance := number(argument)
		deleted = s.clearAnnex(instance, annex(instance, annexAlias))
		again = deleted == rowsPerItem
	case sweepIDs:
		instance := number(argument)
		deleted = s.clearAnnex(instance, in(tableAnnex).key(instance).end())
		again = deleted == rowsPerItem
		if !again {
			s.forgetStart(instance, argument[8:])
		}
	case sweepMessage:
		again = !s.forgetMessage(number(argument))
	case sweepBroadcast:
		again = !s.forgetBroadcast(number(argument))
	case sweepMessageStarts:
		if !s.continueMessageStarts(number(argument)) {
			s.sweepSoon(kind, argument)
		}
	case sweepSignalStarts:
		signal := number(argument)
		if left := s.continueSignalStarts(signal, s.broadcastRow(signal)).GetUnstarted(); len(left) > 0 {
			s.sweepSoon(kind, argument)
		}
	case sweepHeard:
		s.forgetHeard(number(argument), argument[8:])
	case sweepInterest:
		s.reviewInterest(string(argument))
	case sweepInherited:
		deleted = s.reviewInherited(argument)
	case sweepTaker:
		s.reviewTaker(argument)
	case sweepCall:
		s.forgetCall(argument)
	case sweepReferral:
		s.forgetReferral(argument)
	case sweepChanges:
		deleted = s.trimChanges(number(argument))
		again = deleted == rowsPerItem
	}
	if again && deleted > 0 {
		s.sweepSoon(kind, argument)
	} else if again {
		s.sweepAt(s.meta.Now+second, kind, argument)
	}
	return deleted
}

// forgetJournal deletes an ended instance. Its request ids stay for what is left
// of the dedup window.
func (s *Shard) forgetJournal(key uint64) {
	s.meta.IdsOutliveJournals = true
	i := s.instance(key)
	if i == nil {
		return // It has been set aside.
	}
	ids := append(numberValue(key), s.startRow(i)...)
	if idsEnd := i.EndedAt + s.meta.Settings.DedupWindow; idsEnd <= s.meta.Passed {
		s.sweep(sweepIDs, ids)
	} else {
		s.fileReceipts(key, i.tail())
		s.sweepAt(idsEnd, sweepIDs, ids)
		if i.head.chunked > 0 {
			s.sweep(sweepAnnex, numberValue(key))
		}
	}
	s.rows.Delete(in(tableInstance).key(key))
	s.instances.drop(key)
	s.noteChange(Change{Instance: key}, nil)
}

// clearAnnex deletes the first rows of an instance's annex that lie before end.
func (s *Shard) clearAnnex(instance uint64, end rowKey) int {
	const kindAt = 9
	found := s.firstKeys(in(tableAnnex).key(instance), end, rowsPerItem)
	for _, key := range found {
		if key[kindAt] == annexAlias {
			s.rows.Delete(in(tableAlias).key(keys.FromAge(key[kindAt+1:])))
		}
		s.rows.Delete(key)
	}
	return len(found)
}
