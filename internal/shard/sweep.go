package shard

import (
	"encoding/binary"
	"time"

	"github.com/millrace-io/millrace/internal/shard/rows"
)

// Whatever is kept for a while is listed, when it is stored, under the second in
// which it may go. So nothing is ever searched for old rows. The items of one
// commit and one second share a row.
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
	sweepInherited    = 'N' // the key of the next interest
	sweepSubscription = 't' // the news of a wait's opening
	sweepChanges      = 'c' // the last change to go
	sweepCall         = 'k' // its row
	sweepReferral     = 'r' // its row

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

func (sq *sweepQueue) at(at int64, kind byte, argument []byte) {
	due := (at/second + 1) * second
	row := sq.rowFor(due)
	row.items = binary.AppendUvarint(append(row.items, kind), uint64(len(argument)))
	row.items = append(row.items, argument...)
}

// soon lists an item that is due at once.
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

func (sq *sweepQueue) save() {
	for _, row := range sq.pending {
		sq.rows.Insert(rows.In(tableSweep).Time(row.due).Number(sq.nextSerial()), row.items)
		sq.meta.SweepFloor = min(sq.meta.SweepFloor, row.due)
	}
	sq.pending = sq.pending[:0]
}
