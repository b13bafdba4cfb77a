package shard

import (
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// The tables, with the fields of their keys. split_ownership.go says how a split divides each.
//
// The large rows (instances, messages) are keyed by age, and the small rows that find them are keyed
// by hash. Then only the small ones pay for being written in random order.
const (
	tableMeta        = 1  //
	tableModel       = 2  // definition, kind
	tableStart       = 3  // slot, kind, process, ids
	tableMailbox     = 4  // slot, name, correlation key
	tableMessageID   = 5  // mailbox, message id
	tablePastSignals = 6  // only in format 2
	tableInterest    = 7  // name
	tableSeenSignal  = 8  // name, request id
	tableAlias       = 9  // block of keys
	tableBroadcast   = 10 // signal
	tableMessage     = 11 // message
	tableInstance    = 12 // instance
	tableLastTaken   = 13 // mailbox, process, instance, first message
	tableStays       = 14 // mailbox, process, instance
	tableKeptID      = 15 // slot, kind, name, ...
	tableFamily      = 16 // family
	tableHold        = 17 // hold
	tableThrottling  = 19 // name
	tableCall        = 30 // slot, parent, wait
	tableSchedule    = 31 // slot, process
	tableEvaluation  = 33 // slot, request id
	tableErased      = 40 // instance

	tableProcessSettings = 41 //

	tableCancelledTree = 32 // left from format 2, until their sweeps
	tableBinding       = 34 // kind, id, type, tag or definition

	tableChange              = store.Ordered | 1  // number
	tableSweep               = store.Ordered | 2  // due time, serial
	tableAnnex               = store.Ordered | 3  // instance, kind, ...
	tableBuffered            = store.Ordered | 4  // mailbox, position
	tableMessageSubscription = store.Ordered | 5  // mailbox, process, opening time, instance, wait
	tableDirectory           = store.Ordered | 6  // name, last slot
	tableFanout              = store.Ordered | 7  // serial
	tableSignalSubscription  = store.Ordered | 8  // name, instance, wait
	tableTimer               = store.Ordered | 9  // queue, due time, instance, wait
	tableJob                 = store.Ordered | 10 // type, time, job
	tableOutbox              = store.Ordered | 11 // slot, kind, ...
	tableSignalID            = store.Ordered | 12 // name, request id
	tableFanoutHold          = store.Ordered | 13 // fan-out, hold
	tableRetained            = store.Ordered | 14 // kind, ...
	tableMessageStart        = store.Ordered | 20 // name
	tableSignalStart         = store.Ordered | 21 // name
	tableTreeSample          = store.Ordered | 22 // the instance and the wait of a top call, child
	tableUnheard             = store.Ordered | 23 // only in format 2
	tableInput               = store.Ordered | 24 // family, lane, ...
	tableUnconfirmed         = store.Ordered | 25 // family, path, instance, wait
	tableParked              = store.Ordered | 26 // mailbox, process, opening time, instance, wait
	tableBatchTurn           = store.Ordered | 27 // operation, instance
	tableBindingWaiter       = store.Ordered | 34 // binding, family
	tableBooking             = store.Ordered | 29 // due time, instance, wait
	tableBatch               = store.Ordered | 40 // kind, ...
)

// instanceAndWait reads the last two fields of the key of a timer or a signal subscription.
func instanceAndWait(key []byte) (instance, wait uint64) {
	return keys.FromAge(key[len(key)-16:]), rows.Number(key[len(key)-8:])
}

// annexKindAt is where the key of an annex row has its kind.
const annexKindAt = 9
