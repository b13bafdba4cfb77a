package state

import (
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// A CausalHistory names the signals, and the messages without a time to live, that have led to a causal context. Its
// lists are never changed in place.
//
// The problem: a late wait counts as open from before some of what has caused it. So no time can tell those apart from
// what it has missed.
//
// The invariant: neither a wait nor a start gets anything that is in its causal history.
//
// A chain can be longer than any list, so only the latest MaxListed of each kind are named. A message needs no more, since
// it reaches each process only once. The earlier signals are summed up by a filter of their names and the last of their moments.
type CausalHistory struct {
	Messages []uint64
	Signals  []*record.HistorySignal
	// Unlisted has the filter in place of a key.
	Unlisted *record.HistorySignal
}

// MaxListed bounds the lists of a CausalHistory.
const MaxListed = 16

// historyMattersFor is how long after a wait has opened its causal history is passed on. An input that is later still
// came after all of that by any clock.
const historyMattersFor = 10 * Second

// IsEmpty reports whether the history names nothing.
func (p CausalHistory) IsEmpty() bool { return len(p.Messages)+len(p.Signals) == 0 }

// Record returns a causal context that has nothing but the history, or nil if that is empty.
func (p CausalHistory) Record() *record.CausalContext {
	if p.IsEmpty() {
		return nil
	}
	return CausalContext{History: p}.Record()
}

// WithMessage adds a message that has no time to live.
func (p CausalHistory) WithMessage(key uint64) CausalHistory {
	return p.Join(CausalHistory{Messages: []uint64{key}})
}

// WithSignal adds a signal that this shard has logged at some moment.
func (p CausalHistory) WithSignal(key uint64, logged Moment) CausalHistory {
	return p.Join(CausalHistory{Signals: []*record.HistorySignal{{Key: key, At: logged.At, Serial: logged.Serial}}})
}

// Join returns the causal history of what both have led to. q is the later one.
func (p CausalHistory) Join(q CausalHistory) CausalHistory {
	if p.IsEmpty() {
		return q
	}
	for _, key := range q.Messages {
		if !slices.Contains(p.Messages, key) {
			p.Messages = append(slices.Clip(p.Messages), key)
		}
	}
	p.Messages = p.Messages[max(0, len(p.Messages)-MaxListed):]
	for _, signal := range q.Signals {
		if !p.HasSignal(signal.Key) {
			p.Signals = append(slices.Clip(p.Signals), signal)
		}
	}
	if q.Unlisted != nil {
		p.unlist(NameSet(q.Unlisted.Key), q.Unlisted)
	}
	for ; len(p.Signals) > MaxListed; p.Signals = p.Signals[1:] {
		p.unlist(nameOf(p.Signals[0].Key), p.Signals[0])
	}
	return p
}

func (p *CausalHistory) unlist(names NameSet, s *record.HistorySignal) {
	last := Later(momentOf(p.Unlisted), momentOf(s))
	p.Unlisted = &record.HistorySignal{Key: p.Unlisted.GetKey() | uint64(names), At: last.At, Serial: last.Serial, ElsewhereAt: max(p.Unlisted.GetElsewhereAt(), s.ElsewhereAt)}
}

func momentOf(s *record.HistorySignal) Moment { return Moment{s.GetAt(), s.GetSerial()} }

// nameOf stands for the name of a signal. All signals of one name have their keys in one slot.
func nameOf(signal uint64) NameSet {
	return NameSet(0).withHash(xxhash.Sum64(rows.NumberValue(uint64(keys.Slot(signal)))))
}

// HasSignal reports whether a signal is listed.
func (p CausalHistory) HasSignal(key uint64) bool {
	return slices.ContainsFunc(p.Signals, func(s *record.HistorySignal) bool { return s.Key == key })
}

// MayHaveUnlisted reports whether a signal may be one of those that are no longer listed.
func (p CausalHistory) MayHaveUnlisted(key uint64, logged Moment) bool {
	names := NameSet(p.Unlisted.GetKey())
	return names|nameOf(key) == names && !momentOf(p.Unlisted).Before(logged)
}

// MayHaveTakenElsewhere reports whether a signal may be one that is no longer listed, and that came to another shard first.
// If it is not, it was sent before one that has led to the causal context, and so is not owed either.
func (p CausalHistory) MayHaveTakenElsewhere(s *record.Signal) bool {
	names := NameSet(p.Unlisted.GetKey())
	return names|nameOf(s.Key) == names && 0 < s.SentAt && s.SentAt <= p.Unlisted.GetElsewhereAt()
}

// Shifted returns a causal history that has come from another shard, whose times lie before some limit.
func (p CausalHistory) Shifted(limit int64) CausalHistory {
	local := func(signal *record.HistorySignal) *record.HistorySignal {
		return &record.HistorySignal{Key: signal.Key, At: min(signal.At, limit), Serial: math.MaxInt64, ElsewhereAt: min(signal.At, limit)}
	}
	p.Signals = slices.Clone(p.Signals)
	for n, signal := range p.Signals {
		p.Signals[n] = local(signal)
	}
	if p.Unlisted != nil {
		p.Unlisted = local(p.Unlisted)
	}
	return p
}
