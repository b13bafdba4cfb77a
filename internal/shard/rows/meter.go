package rows

import (
	"fmt"

	"github.com/millrace-io/millrace/internal/process"
)

// The meter bounds what one log entry may cost.
//
// The problem: an entry is applied in one piece, on every replica, and again after each restart. An
// entry that needs more time or memory than a node has would stop all replicas for good. The size of
// an entry says little about its cost, because a few bytes can start a long computation, or copy a
// large variable thousands of times.
//
// The invariant: an entry costs at most three budgets, one for each class of command, and for each
// class one more unit of work. A unit is something that cannot be left half done, such as one step of
// one instance. The limits of package process bound a unit.
//
// The steps:
//
//  1. All work is charged to the meter. The runner counts steps, FEEL and DMN, and Store counts each
//     row that is read or written, so new code is metered without knowing it. The shard's table
//     of models charges for parsing.
//  2. Shard.Apply runs no command whose class has used up its budget. It answers Result.PutOff, and
//     the sender repeats the command in a later entry.
//  3. Each loop over units of work stops when the meter is exhausted, and leaves a row from which a
//     later entry goes on: a timer, a fan-out's cursor, an envelope in the outbox, or a sweep.
//
// Every replica must stop at the same place, so costs are counted and never timed, and nothing may be
// charged that depends on what a replica happens to have cached.

// A Cost is what some work took. It is the same on every replica.
type Cost struct {
	// Work is processor time, in units of roughly 10 ns.
	Work int
	// Written is the bytes of the rows that were written.
	Written int
	// Loaded is the bytes of the rows and instances that were brought into memory.
	Loaded int
}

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

// A Class is the commands that share a budget. With only one budget, a flood of costly requests could
// leave nothing for the timers and the envelopes that come after them in each entry.
type Class int

const (
	ClientRequests Class = iota
	// Envelopes also pays for confirmations, and for the beginning and the end of a commit.
	Envelopes
	OwnWork
	classCount
)

// A Meter adds up the cost of the entry that is being applied. Reads between entries move its
// Reading too, so only the difference between two readings within an entry means anything.
type Meter struct {
	runner *process.Runner
	budget Cost
	// charged is all that the runner has not counted.
	charged Cost
	// atBegin is the reading when the entry began.
	atBegin Cost
	// paying is the class that has been charged since the reading payingFrom, and used is what
	// each class had been charged until then.
	paying     Class
	payingFrom Cost
	used       [classCount]Cost
	// loaded holds the instances that FirstUse has been asked about in this entry.
	loaded map[uint64]struct{}
}

// NewMeter returns a meter that includes the runner's work, and allows each class one budget in each
// entry.
func NewMeter(runner *process.Runner, budget Cost) *Meter {
	return &Meter{runner: runner, budget: budget, loaded: map[uint64]struct{}{}}
}

// Reading returns all that has been charged so far.
func (m *Meter) Reading() Cost { return m.charged.Plus(Cost{Work: m.runner.Work()}) }

// BeginEntry gives every class its whole budget again.
func (m *Meter) BeginEntry() {
	m.atBegin = m.Reading()
	m.paying = Envelopes
	m.payingFrom = m.atBegin
	m.used = [classCount]Cost{}
	clear(m.loaded)
}

// EntryCost returns what the entry has cost so far.
func (m *Meter) EntryCost() Cost { return m.Reading().Minus(m.atBegin) }

// Bill charges the work from now on to a class.
func (m *Meter) Bill(c Class) {
	m.used[m.paying] = m.usedByPayer()
	m.paying = c
	m.payingFrom = m.Reading()
}

func (m *Meter) usedByPayer() Cost { return m.used[m.paying].Plus(m.Reading().Minus(m.payingFrom)) }

// Exhausted reports whether the class that is paying has used up its budget.
func (m *Meter) Exhausted() bool { return m.usedByPayer().Reaches(m.budget) }

// ChargeWork charges for processor time that neither the runner nor the Store counts.
func (m *Meter) ChargeWork(units int) { m.charged.Work += units }

// ChargeLoad charges for bringing one row, or one instance, into memory.
func (m *Meter) ChargeLoad(bytes int) {
	m.charged.Work += rowWork + bytes/rowBytesPerWork
	m.charged.Loaded += bytes
}

func (m *Meter) chargeWrite(bytes int) {
	m.charged.Work += rowWork + bytes/rowBytesPerWork
	m.charged.Written += bytes
	if written := m.charged.Written - m.atBegin.Written; written > maxWritten {
		panic(fmt.Sprintf("shard: one log entry has written %d bytes, and its budget is %d", written, m.budget.Written))
	}
}

// FirstUse reports whether this is the first time in the entry that it is asked about an instance.
func (m *Meter) FirstUse(instance uint64) bool {
	if _, charged := m.loaded[instance]; charged {
		return false
	}
	m.loaded[instance] = struct{}{}
	return true
}
