package state

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// MaxLinks ends a reply barrier that follows a chain of consequences, which may have no end.
const MaxLinks = 64

// ThrottledLinks ends it sooner where thrown signals are being throttled.
const ThrottledLinks = 6

// A CausalContext says what has led to the steps that are running: which replies wait for them, and from when their
// waits count as open. It is a record.CausalContext that is passed by value.
//
// The problem: a client goes on as soon as it has its reply, or sees that a timer has fired. What it sends next
// must not miss a wait only because that was slow to open.
//
// The invariant: either a reply is held until the wait is open (see outbox.ReplyBarriers), or the causal context is
// late. A late context keeps its time from shard to shard, and its waits collect what they have missed since then.
type CausalContext struct {
	Barriers []uint64
	Links    uint32
	// From is the effective time, and Serial orders that within its millisecond.
	From         int64
	Serial       uint64
	Late         bool
	HasPreempted bool
	// Arrival is when its input came to this shard.
	Arrival Moment
	Thrown  NameSet
	History CausalHistory
}

func CausalContextOf(c *record.CausalContext) CausalContext {
	arrival := Moment{c.GetFrom() + c.GetArrivedAfter(), c.GetArrivalSerial()}
	return CausalContext{
		Barriers: c.GetBarriers(), Links: c.GetLinks(), From: c.GetFrom(), Serial: arrival.Serial - uint64(c.GetSerialBefore()), Late: c.GetLate(), HasPreempted: c.GetHasPreempted(),
		Arrival: arrival, Thrown: NameSet(c.GetThrown()), History: CausalHistory{c.GetMessages(), c.GetSignals(), c.GetUnlisted()},
	}
}

func (c CausalContext) Record() *record.CausalContext {
	stored := new(record.CausalContext)
	c.CopyTo(stored)
	return stored
}

func (c CausalContext) CopyTo(stored *record.CausalContext) {
	*stored = record.CausalContext{
		Barriers: c.Barriers, Links: c.Links, From: c.From, Late: c.Late, HasPreempted: c.HasPreempted,
		ArrivedAfter: c.Arrival.At - c.From, ArrivalSerial: c.Arrival.Serial, SerialBefore: int64(c.Arrival.Serial - c.Serial),
		Thrown: uint64(c.Thrown), Messages: c.History.Messages, Signals: c.History.Signals, Unlisted: c.History.Unlisted,
	}
}

// Since returns the effective time as a moment.
func (c CausalContext) Since() Moment { return Moment{c.From, c.Serial} }

// At returns the causal context with another effective time.
func (c CausalContext) At(since Moment) CausalContext {
	c.From = since.At
	c.Serial = since.Serial
	return c
}

// After returns the causal context of what needs both an input and something that had its own causal context, such as a
// wait that opened at some time.
func (c CausalContext) After(other CausalContext, at int64) CausalContext {
	if c.From <= at+historyMattersFor {
		c.History = other.History.Join(c.History)
	}
	return c.At(Later(c.Since(), other.Since()))
}

// AddsTo reports whether a causal context that comes after another has a later time, or more in its causal history.
func (c CausalContext) AddsTo(other CausalContext) bool {
	return other.Since().Before(c.Since()) || !slices.Equal(c.History.Messages, other.History.Messages) ||
		slices.ContainsFunc(c.History.Signals, func(s *record.HistorySignal) bool { return !other.History.HasSignal(s.Key) })
}

// WithBarrier returns the causal context of a request that has just arrived, and whose reply waits for a reply barrier.
func (s *State) WithBarrier(barrier uint64) CausalContext {
	return CausalContext{Barriers: []uint64{barrier}, From: s.Meta.Now, Serial: s.Meta.Serial, Arrival: s.Moment()}
}

// WithoutBarrier returns the causal context of something that begins now, and that no reply waits for.
func (s *State) WithoutBarrier() CausalContext {
	return CausalContext{From: s.Meta.Now, Serial: s.Meta.Serial, Late: true, Arrival: s.Moment()}
}

// DueSince returns the current causal context, counted from a time at which a timer could have fired.
func (s *State) DueSince(at int64) CausalContext {
	if at >= s.Causal.From {
		return s.Causal
	}
	return s.Causal.At(Moment{At: at})
}

// Released returns the causal context without its reply barriers.
func (c CausalContext) Released() CausalContext {
	return CausalContext{From: c.From, Serial: c.Serial, Late: true, Arrival: c.Arrival, Thrown: c.Thrown, History: c.History}
}

// Onward returns the causal context one link further on.
func (c CausalContext) Onward() CausalContext {
	if len(c.Barriers) == 0 || c.Links >= MaxLinks {
		return c.Released()
	}
	c.Links++
	c.HasPreempted = false
	return c
}

// CausedBy runs some steps.
func (s *State) CausedBy(c CausalContext, steps func()) {
	outer := s.Causal
	s.Causal = c
	steps()
	s.Causal = outer
}

// A Moment orders what a shard has logged, even within one millisecond.
type Moment struct {
	At     int64
	Serial uint64
}

func (s *State) Moment() Moment { return Moment{s.Meta.Now, s.Meta.Serial} }

// OrderIfClockStands returns a serial that is to be stored or sent beside a time. Only a clock that stands still needs that, so it is zero elsewhere.
func (s *State) OrderIfClockStands(serial uint64) uint64 {
	if s.ClockMayStand {
		return serial
	}
	return 0
}

func (m Moment) Before(n Moment) bool { return m.At < n.At || m.At == n.At && m.Serial < n.Serial }

func Later(m, n Moment) Moment {
	if m.Before(n) {
		return n
	}
	return m
}

// SortKeySize is the length of a Place.
const SortKeySize = 16

// SortKey encodes a moment so that it sorts in order.
func (m Moment) SortKey() []byte { return make(rows.Key, 0, SortKeySize).Time(m.At).Number(m.Serial) }

// MomentAt undoes place. An empty place is before all others.
func MomentAt(sortKey []byte) Moment {
	if len(sortKey) == 0 {
		return Moment{}
	}
	return Moment{int64(rows.Number(sortKey)), rows.Number(sortKey[8:])}
}

// A NameSet is a Bloom filter of signal names.
type NameSet uint64

func (s NameSet) With(name string) NameSet { return s.withHash(xxhash.Sum64String(name)) }

func (s NameSet) withHash(hash uint64) NameSet {
	return s | 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}
