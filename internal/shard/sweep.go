package shard

import (
	"bytes"
	"encoding/binary"

	"github.com/millrace-io/millrace/internal/shard/rows"
)

// sweepQueue schedules work for later, mostly the deletion of rows whose time is over. It writes
// tableSweep, and works it off.
//
// The problem: journals, messages and request ids are each kept for some time, and searching for the
// old ones would cost more as the store grows. So whoever stores such a thing also schedules an item
// here, under the second in which it may go. The items of one commit and one second share a row.
//
// The invariant: no row of the table is due before Meta.sweep_floor.
type sweepQueue struct {
	*state

	// pending holds the rows that the current commit will write.
	pending []sweepRow
}

// The kinds of item, and their arguments.
const (
	sweepJournal      = 'j' // instance
	sweepAnnex        = 'a' // instance
	sweepIDs          = 'i' // instance, its row in the start table
	sweepMessage      = 'm' // message
	sweepBroadcast    = 'b' // signal
	sweepSeenSignal   = 'h' // signal, its row
	sweepInterest     = 'n' // name
	sweepPastSignals  = 'P' // only in format 2
	sweepRetained     = 'R' //
	sweepThrottling   = 'H' // name
	sweepInherited    = 'N' // the key of the next interest
	sweepSubscription = 't' // the update about a wait's opening
	sweepStays        = 'y' // their row
	sweepChanges      = 'c' // the last change to go
	sweepBatch        = 'O' // batch operation
	sweepCall         = 'k' // its row
	sweepReferral     = 'r' // its row
	sweepEvaluation   = 'e' // its row
	sweepKeptID       = 'q' // its row

	sweepMessageStarts = 'M' // a message of the mailbox; see start_many.go
	sweepSignalStarts  = 'B' // signal
	sweepCancelledTree = 'T' // its row; only format 2 made these

	sweepOldIncidents   = 'I' // the row of the next call
	sweepMissingBinding = 'D' // its row

	sweepConditionalStarts = 'E' // the row of their evaluation

	sweepLostInterests = 'L' // a cursor; see loss_repair.go
	sweepLostWaits     = 'W' // a cursor
	sweepLostOffers    = 'F' // a cursor
)

const (
	// rowsPerItem bounds what one item deletes before it schedules itself again.
	rowsPerItem = 512
	// sweepRowBytes keeps the work of one row small.
	sweepRowBytes = 1024
)

// A sweepRow is the items of one due time. Each is a kind, the length of its argument, and the
// argument.
type sweepRow struct {
	due   int64
	items []byte
}

// at schedules an item for the first whole second after a time.
func (sq *sweepQueue) at(at int64, kind byte, argument []byte) {
	due := (at/second + 1) * second
	row := sq.rowFor(due)
	row.items = binary.AppendUvarint(append(row.items, kind), uint64(len(argument)))
	row.items = append(row.items, argument...)
}

// soon schedules an item that is due at once.
func (sq *sweepQueue) soon(kind byte, argument []byte) {
	sq.at(sq.meta.Passed-second, kind, argument)
}

// rowFor returns a row of this commit with room for an item. It tries only the
// last few: a commit has few due times, unless every message has its own.
func (sq *sweepQueue) rowFor(due int64) *sweepRow {
	for n := max(0, len(sq.pending)-8); n < len(sq.pending); n++ {
		if row := &sq.pending[n]; row.due == due && len(row.items) < sweepRowBytes {
			return row
		}
	}
	sq.pending = append(sq.pending, sweepRow{due: due})
	return &sq.pending[len(sq.pending)-1]
}

// save writes the rows of the current commit.
func (sq *sweepQueue) save() {
	for _, row := range sq.pending {
		sq.rows.Insert(rows.In(tableSweep).Time(row.due).Number(sq.nextSerial()), row.items)
		sq.meta.SweepFloor = min(sq.meta.SweepFloor, row.due)
	}
	sq.pending = sq.pending[:0]
}

// runBatch works through due rows until it has deleted about limit things.
func (sq *sweepQueue) runBatch(limit int, sweep func(kind byte, argument []byte) (deleted int)) {
	for _, key := range sq.takeDue(limit / 4) {
		if limit <= 0 || sq.meter.Exhausted() {
			sq.meta.SweepFloor = int64(rows.Number(key[1:]))
			return
		}
		for items := sq.rows.Get(key); len(items) > 0; {
			if sq.meter.Exhausted() {
				sq.rows.Put(key, bytes.Clone(items))
				sq.meta.SweepFloor = int64(rows.Number(key[1:]))
				return
			}
			length, n := binary.Uvarint(items[1:])
			limit -= 1 + sweep(items[0], items[1+n:][:length])
			items = items[1+n+int(length):]
		}
		sq.rows.Delete(key)
	}
}

// takeDue returns the keys of up to limit due rows, and raises
// the floor to the time of the next. The caller must delete them or lower the floor again.
func (sq *sweepQueue) takeDue(limit int) []rows.Key {
	if sq.meta.SweepFloor > sq.meta.Passed {
		return nil
	}
	var due []rows.Key
	from := rows.In(tableSweep).Time(sq.meta.SweepFloor)
	sq.meta.SweepFloor = Never
	sq.rows.Scan(from, rows.In(tableSweep).End(), func(key, _ []byte) bool {
		if at := int64(rows.Number(key[1:])); at > sq.meta.Passed || len(due) == limit {
			sq.meta.SweepFloor = at
			return false
		}
		due = append(due, append(rows.Key(nil), key...))
		return true
	})
	return due
}
