package view

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/view/index"
)

const (
	// maxPending bounds the steps that a stalled view holds in memory.
	maxPending = 50_000
	// maxEagerBreadth is the breadth up to which an instance's entry is computed at each step. A
	// broader instance's entry is computed once for each batch.
	maxEagerBreadth = 32

	// onlyBelow is the value of the term HasIncident for a caller that has no incident of its own.
	onlyBelow = 1

	hour = int64(time.Hour / time.Millisecond)
)

// onStep is all that the view does on the write path. It computes the instance's index entry and the step's note for
// the statistics while the instance is in memory, which saves folding its journal again later.
func (v *View) onStep(key uint64, inst *process.Instance, journalBytes int) {
	from := len(v.pending.entries)
	note := v.statistics.noteOf(inst)
	v.statistics.enqueue(key, note)
	switch {
	case !v.hasRoom():
		v.recordDelta(key, nil, note)
		return
	case inst == nil:
		v.pending.addDeleted(key)
	case inst.Breadth() > maxEagerBreadth || v.wouldReadSnapshot(inst):
		v.pending.addUnknown(key)
	default:
		v.pending.add(key, inst, journalBytes, v.shard.ProcessSettings())
	}
	v.recordDelta(key, v.pending.entries[from:], note)
}

// wouldReadSnapshot reports whether an instance's entry needs more than the core of its snapshot. Within a step, the log entry
// would be charged for that, but not on a replica whose queue has overflowed. The two could then end the log entry in different places.
func (v *View) wouldReadSnapshot(inst *process.Instance) (would bool) {
	if inst.HasSnapshot() {
		settings := v.shard.ProcessSettings()
		for range indexedVariables(inst.Model, settings, settings.GetVersion()) {
			return true
		}
		inst.CountFacts(func(fact process.Fact, _ int) { would = would || fact.Kind == process.UserTaskOpen })
	}
	return would
}

// hasRoom reports whether another step can be queued. When the queue is full it is dropped, and the
// view later catches up from the commit order.
func (v *View) hasRoom() bool {
	if len(v.pending.steps) >= maxPending {
		v.dropQueue()
	}
	return !v.overflowed
}

func (v *View) dropQueue() {
	v.pending = batch{}
	v.overflowed = true
}

// A batch gathers updates of the index.
type batch struct {
	steps   []queuedStep
	entries []byte

	// Scratch.
	terms  []index.Term
	spare  []queuedStep
	sorted []index.Update
}

// A queuedStep locates an instance's entry at entries[from:to]. If that is empty, the entry has to
// be computed from the journal.
type queuedStep struct {
	age      uint64
	from, to uint32
}

func (b *batch) add(key uint64, inst *process.Instance, journalBytes int, settings *record.ProcessSettings) {
	from := len(b.entries)
	b.appendEntry(inst, journalBytes, settings)
	b.enqueue(key, from)
}

// deletedEntry stands for an instance that is gone. No real entry is so short. Finding that out from the store
// would have every replica read the disk for each instance that expires.
const deletedEntry = "\x00"

func (b *batch) addDeleted(key uint64) {
	from := len(b.entries)
	b.entries = append(b.entries, deletedEntry...)
	b.enqueue(key, from)
}

// addUnknown queues an instance whose entry has to be computed from its journal.
func (b *batch) addUnknown(key uint64) { b.enqueue(key, len(b.entries)) }

// addFolded computes an instance's entry from its journal at once, so that the caller sees what that costs.
func (b *batch) addFolded(key uint64, s *shard.Shard) {
	if !s.Visit(key, func(kept shard.Kept) { b.add(key, kept.Instance, kept.JournalBytes(), s.ProcessSettings()) }) {
		b.addDeleted(key)
	}
}

// enqueue records that entries[from:] is the entry of the instance with this key.
func (b *batch) enqueue(key uint64, from int) {
	b.steps = append(b.steps, queuedStep{keys.Age(key), uint32(from), uint32(len(b.entries))})
}

func (b *batch) appendEntry(inst *process.Instance, journalBytes int, settings *record.ProcessSettings) {
	b.terms = b.terms[:0]
	add := func(kind index.Kind, value int) {
		b.terms = append(b.terms, index.NewTerm(kind, inst.DefinitionKey, uint64(value)))
	}
	add(index.State, int(inst.ShownState()))
	if inst.HasOwnIncident() {
		add(index.HasIncident, 0)
	} else if inst.HasIncident() {
		add(index.HasIncident, onlyBelow)
	}
	if inst.HadIncident() {
		add(index.Irregular, 2*int(inst.ShownState())+1)
	} else if inst.IsIrregular() {
		add(index.Irregular, 2*int(inst.ShownState()))
	}
	if journalBytes > MinInstanceBytes {
		add(index.Size, sizeClassOf(journalBytes))
	}
	tasks := 0
	inst.CountFacts(func(fact process.Fact, count int) {
		if fact.Kind == process.UserTaskOpen {
			tasks += count
		}
		term := termFor(fact, inst.DefinitionKey)
		for range count {
			b.terms = append(b.terms, term)
		}
	})
	if tasks > 0 {
		b.terms = appendPriorityTerms(b.terms, inst, tasks)
		b.terms = appendPeopleTerms(b.terms, inst)
	}
	b.terms = appendVariableTerms(b.terms, inst, settings)
	b.terms = appendChildTerms(b.terms, inst)
	b.entries = index.AppendEntry(b.entries, inst.StartedAt, inst.EndedAt, inst.DefinitionKey, traitsOf(inst), b.terms)
}

func traitsOf(inst *process.Instance) (traits index.Traits) {
	if inst.Caller.Instance != 0 {
		traits |= index.Child
	}
	if inst.ShownState() == api.State_SUSPENDED {
		traits |= index.Suspended
	}
	if inst.WasMigrated() {
		traits |= index.Migrated
	}
	return traits
}

func termFor(fact process.Fact, definition uint64) index.Term {
	value := uint64(fact.Value)
	switch fact.Kind {
	case process.ElementActive, process.TokenAtJoin:
		return index.NewTerm(index.Element, definition, value)
	case process.BodyCounts:
		return index.NewTerm(index.Body, definition, value)
	case process.IncidentOpen:
		return index.NewTerm(index.Incident, definition, value)
	case process.UserTaskOpen:
		return index.NewTerm(index.Task, definition, value)
	default:
		return index.NewTerm(index.Timer, 0, value)
	}
}

// updates returns the newest entry of each instance, oldest instance first.
func (b *batch) updates(s *shard.Shard) []index.Update {
	b.sortSteps()
	b.sorted = b.sorted[:0]
	for i, n := range b.steps {
		if i+1 < len(b.steps) && b.steps[i+1].age == n.age {
			continue
		}
		key := keys.OfAge(n.age)
		entry := b.entries[n.from:n.to]
		switch string(entry) {
		case deletedEntry:
			entry = nil
		case "":
			from := len(b.entries)
			s.Visit(key, func(kept shard.Kept) { b.appendEntry(kept.Instance, kept.JournalBytes(), s.ProcessSettings()) })
			entry = b.entries[from:]
		}
		b.sorted = append(b.sorted, index.Update{Key: key, Entry: entry})
	}
	return b.sorted
}

// sortSteps is a radix sort by age, which keeps the order of one instance's steps. Ages differ in few of their bytes.
func (b *batch) sortSteps() {
	differing := uint64(0)
	for _, n := range b.steps {
		differing |= n.age ^ b.steps[0].age
	}
	b.spare = slices.Grow(b.spare[:0], len(b.steps))[:len(b.steps)]
	for shift := 0; differing>>shift != 0; shift += 8 {
		var next [256]uint32
		for _, n := range b.steps {
			next[byte(n.age>>shift)]++
		}
		at := uint32(0)
		for digit, count := range &next {
			next[digit] = at
			at += count
		}
		for _, n := range b.steps {
			digit := byte(n.age >> shift)
			b.spare[next[digit]] = n
			next[digit]++
		}
		b.steps, b.spare = b.spare, b.steps
	}
}

func (b *batch) clear() {
	b.steps = b.steps[:0]
	b.entries = b.entries[:0]
}
