package shard

import (
	"fmt"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// The meter bounds what one log entry may take.
//
// The problem: an entry is applied in one piece, on every replica, and again after each
// restart. An entry that needs more time or memory than a node has would stop all replicas
// for good. The size of an entry says little about its cost, because a few bytes can start a
// long computation, or copy a large variable thousands of times.
//
// The invariant: an entry costs at most three budgets, one for each class of command, and for
// each class one more unit of work. A unit is something that cannot be left half done, such as
// one step of one instance. The limits of package process bound a unit.
//
// The steps:
//
//  1. All work is charged to the meter. The runner counts steps, FEEL and DMN, and meteredRows
//     counts each row that is read or written, so new code is metered without knowing it.
//  2. Shard.Apply runs no command whose class has used up its budget. It answers Result.PutOff,
//     and the sender repeats the command in a later entry.
//  3. Each loop over units of work stops when the meter is exhausted, and leaves a row from which
//     a later entry goes on: a timer, a signal's cursor, a mail in the outbox, or a sweep.
//
// Every replica must stop at the same place, so costs are counted and never timed, and nothing
// may be charged that depends on what a replica happens to have cached.

// A Cost is what some work took. It is the same on every replica.
type Cost struct {
	// Work is processor time, in units of roughly 10 ns.
	Work int
	// Written is the bytes of the rows that were written.
	Written int
	// Loaded is the bytes of the rows and instances that were brought into memory.
	Loaded int
}

// Budget is what the commands of one class may cost in one entry before the rest is put off.
var Budget = Cost{Work: 8 * process.BatchWork, Written: 8 << 20, Loaded: 64 << 20}

// Plus returns the sum of two costs.
func (c Cost) Plus(d Cost) Cost {
	return Cost{c.Work + d.Work, c.Written + d.Written, c.Loaded + d.Loaded}
}

// Minus returns what c is more than d.
func (c Cost) Minus(d Cost) Cost {
	return Cost{c.Work - d.Work, c.Written - d.Written, c.Loaded - d.Loaded}
}

// Reaches reports whether c is as large as limit in any respect.
func (c Cost) Reaches(limit Cost) bool {
	return c.Work >= limit.Work || c.Written >= limit.Written || c.Loaded >= limit.Loaded
}

const (
	// rowWork is charged for each row that is looked up, visited or written, and one more unit
	// for each rowBytesPerWork of its bytes.
	rowWork, rowBytesPerWork = 20, 32
	// maxWritten is far beyond what the invariant allows. An entry that reaches it shows a loop
	// that ignores the meter, and stopping the replica is better than losing the node to it.
	maxWritten = 512 << 20
)

// A class is the commands that share a budget. With only one budget, a flood of costly requests
// could leave nothing for the timers and the mail that come after them in each entry.
type class int

const (
	clientRequests class = iota
	// shardMail also pays for the beginning and the end of a commit.
	shardMail
	ownWork
	classCount
)

func classOf(cmd *record.Command) class {
	switch {
	case cmd.Request != nil:
		return clientRequests
	case cmd.Work != nil || cmd.Schedules != nil:
		return ownWork
	default:
		return shardMail
	}
}

// A meter adds up the cost of the entry that is being applied. Reads between entries move its
// reading too, so only the difference between two readings within an entry means anything.
type meter struct {
	runner *process.Runner
	// charged is all that the runner has not counted.
	charged Cost
	// atBegin is the reading when the entry began.
	atBegin Cost
	// paying is the class that has been charged since the reading payingFrom, and used is what
	// each class had been charged until then.
	paying     class
	payingFrom Cost
	used       [classCount]Cost
	// loaded has the long instances that this entry has been charged for.
	loaded map[uint64]struct{}
}

func newMeter(runner *process.Runner) *meter {
	return &meter{runner: runner, loaded: map[uint64]struct{}{}}
}

func (m *meter) reading() Cost { return m.charged.Plus(Cost{Work: m.runner.Work()}) }

func (m *meter) beginEntry() {
	m.atBegin = m.reading()
	m.paying = shardMail
	m.payingFrom = m.atBegin
	m.used = [classCount]Cost{}
	clear(m.loaded)
}

// entryCost returns what the entry has cost so far.
func (m *meter) entryCost() Cost { return m.reading().Minus(m.atBegin) }

// bill charges the work from now on to a class.
func (m *meter) bill(c class) {
	m.used[m.paying] = m.usedByPayer()
	m.paying = c
	m.payingFrom = m.reading()
}

func (m *meter) usedByPayer() Cost { return m.used[m.paying].Plus(m.reading().Minus(m.payingFrom)) }

// exhausted reports whether the class that is paying has used up its budget.
func (m *meter) exhausted() bool { return m.usedByPayer().Reaches(Budget) }

func (m *meter) chargeWork(units int) { m.charged.Work += units }

func (m *meter) chargeLoad(bytes int) {
	m.charged.Work += rowWork + bytes/rowBytesPerWork
	m.charged.Loaded += bytes
}

func (m *meter) chargeWrite(bytes int) {
	m.charged.Work += rowWork + bytes/rowBytesPerWork
	m.charged.Written += bytes
	if written := m.charged.Written - m.atBegin.Written; written > maxWritten {
		panic(fmt.Sprintf("shard: one log entry has written %d bytes, and its budget is %d", written, Budget.Written))
	}
}

// chargeInstance charges for an instance as if it had not been cached. A short one is folded for
// each use. A long one stays in the cache until the entry ends, and so is charged once.
func (m *meter) chargeInstance(i *instance) {
	if !i.long() {
		m.chargeLoad(len(i.row) + int(i.head.span))
		return
	}
	if _, charged := m.loaded[i.Key]; !charged {
		m.loaded[i.Key] = struct{}{}
		m.chargeLoad(len(i.row) + int(i.head.span) + i.Weight())
	}
}

// meteredRows is the store, with a charge for each use.
type meteredRows struct {
	// unmetered is for the reads that fill a cache, which only some replicas make.
	unmetered *store.Store
	meter     *meter
}

func (r *meteredRows) Get(key []byte) []byte {
	value := r.unmetered.Get(key)
	r.meter.chargeLoad(len(value))
	return value
}

func (r *meteredRows) Scan(from, to []byte, visit func(key, value []byte) bool) {
	r.meter.chargeWork(rowWork)
	r.unmetered.Scan(from, to, func(key, value []byte) bool {
		r.meter.chargeLoad(len(key) + len(value))
		return visit(key, value)
	})
}

func (r *meteredRows) Put(key, value []byte) {
	r.meter.chargeWrite(len(key) + len(value))
	r.unmetered.Put(key, value)
}

func (r *meteredRows) Insert(key, value []byte) {
	r.meter.chargeWrite(len(key) + len(value))
	r.unmetered.Insert(key, value)
}

func (r *meteredRows) Delete(key []byte) {
	r.meter.chargeWrite(len(key))
	r.unmetered.Delete(key)
}
