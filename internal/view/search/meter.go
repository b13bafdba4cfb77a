package search

import (
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// What the parts of matching cost, on a typical core.
const (
	costOfCondition = 30 * time.Nanosecond
	costOfValue     = 30 * time.Nanosecond
	costOfOperand   = time.Nanosecond
	// A text is copied and hashed at this many bytes a nanosecond.
	bytesPerNanosecond = 4
	// costOfPatternWord is for each byte of the text and each word of the pattern's state. A byte costs as much as three words more.
	costOfPatternWord = 2 * time.Nanosecond
	// costOfCanonicalByte is for giving a value its canonical spelling.
	costOfCanonicalByte = 20 * time.Nanosecond
	costOfCompiling     = 20 * time.Microsecond
)

// A Meter counts what a read has cost. Costs are estimates of processor time, and are never measured,
// so the same read is cut at the same place on every machine.
//
// A filter charges its meter for every comparison. Once the meter is past its limit, the filter stops
// comparing and fails everything. Its verdicts then mean nothing, and the caller must refuse the read.
type Meter struct {
	Spent, Limit time.Duration
}

// Charge adds a cost.
func (m *Meter) Charge(cost time.Duration) { m.Spent += cost }

// Exceeded reports whether more than the limit has been spent.
func (m *Meter) Exceeded() bool { return m.Spent > m.Limit }

// TooCostly is the refusal of a search whose meter was exceeded.
func TooCostly() *api.Response {
	return api.Failure(api.Code_TOO_LARGE,
		"this filter takes too long to try on what is stored: use fewer conditions or $like patterns, or narrow the search by process or key")
}
