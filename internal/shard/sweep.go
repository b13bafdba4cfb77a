package shard

import (
	"encoding/binary"
	"time"

	"github.com/millrace-io/millrace/internal/shard/rows"
)

// sweepQueue schedules work for later, mostly the deletion of rows whose time is over. It writes
// tableSweep, and the sweeper works that table off.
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
	second = int64(time.Second / time.Millisecond)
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
