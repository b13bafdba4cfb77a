package hourly

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/view/index"
)

// maxSums bounds the rows whose additions wait in memory.
const maxSums = 4096

// sums has what has been added since the last Flush, so that a row is written once for many steps.
type sums struct {
	series   []series
	seriesAt map[seriesID]int
	// recent is the last series that was asked for without a variable, plus one.
	recent int

	rows []*sum
	// rowAt is keyed by the places of a series and of an element.
	rowAt map[uint64]*sum

	// reached has instances that one signal has reached on one page.
	reached   []uint64
	reachedBy signalRow

	// Scratch.
	step    step
	stored  api.Runs
	encoded []byte
}

// A seriesID names the rows of one definition in one hour: those of all runs, or those for one value of a variable.
type seriesID struct{ hour, definition, variable, valueHash uint64 }

type series struct {
	seriesID
	value []byte
	// since is the earliest time at which the value has been admitted.
	since uint64
}

type sum struct {
	series  int
	element uint64
	runs    api.Runs
}

type value struct {
	variable uint64
	json     []byte
}

// A step is what Add has read of a note so far.
type step struct {
	time, definition uint64
	values           []value
	// targets has the series that the next milestone counts in, or is empty if they have to be chosen anew.
	targets   []int
	displaced bool
}

func (s *step) hour() uint64 { return s.time / uint64(Hour) }

func (s *step) setValue(v value) {
	s.values = slices.DeleteFunc(s.values, func(old value) bool { return old.variable == v.variable })
	if len(v.json) > 0 {
		s.values = append(s.values, v)
	}
	s.targets = s.targets[:0]
}

type signalRow struct{ hour, signal, page uint64 }

// Add counts one step of an instance. timeOfEvent returns zero if the journal is gone.
//
// It reports whether a value has displaced another, which cannot happen if the steps come in the order of their times. This
// generation then has wrong figures for both, but a later one that gets the same steps will not.
func (t *Table) Add(instance uint64, note Note, timeOfEvent func(instance, version uint64) int64) (displaced bool) {
	s := &t.sums
	r := noteReader{note: note}
	s.step = step{time: r.number(), values: s.step.values[:0], targets: s.step.targets[:0]}
	for r.at < len(note) {
		item := r.number()
		number := item >> tagBits
		switch tag := item & (1<<tagBits - 1); tag {
		case tagValue:
			s.step.setValue(value{binary.BigEndian.Uint64(r.bytes(8)), r.bytes(int(number))})
		case tagDefinition:
			s.step.definition = number
			s.step.targets = s.step.targets[:0]
		case uint64(process.SignalReceived):
			t.addReached(signalRow{s.step.hour(), r.number(), index.PageOf(instance)}, instance)
		case uint64(process.CompletedSince):
			if began := uint64(timeOfEvent(instance, r.number())); began != 0 {
				t.count(process.Completed, number, s.step.time-began)
			}
		case uint64(process.IncidentRaised):
			t.count(process.IncidentRaised, number, r.number())
			if number != 0 {
				t.count(process.IncidentRaised, 0, 0) // It counts for whole instances too.
			}
		default:
			t.count(process.MilestoneKind(tag), number, r.number())
		}
	}
	if len(s.rows)+len(s.series) >= maxSums {
		t.Flush()
	}
	return s.step.displaced
}

// chooseTargets finds the series that the next milestones count in.
func (t *Table) chooseTargets() {
	s := &t.sums
	all := seriesID{hour: s.step.hour(), definition: s.step.definition}
	if s.recent == 0 || s.series[s.recent-1].seriesID != all {
		at, _ := t.seriesOf(all, nil)
		s.recent = at + 1
	}
	s.step.targets = append(s.step.targets, s.recent-1)
	for _, v := range s.step.values {
		if at, ok := t.seriesOf(seriesID{all.hour, all.definition, v.variable, xxhash.Sum64(v.json)}, v.json); ok {
			s.step.targets = append(s.step.targets, at)
		}
	}
}

// seriesOf reports false for a value that is not counted apart.
func (t *Table) seriesOf(id seriesID, json []byte) (at int, ok bool) {
	s := &t.sums
	at, ok = s.seriesAt[id]
	switch {
	case ok && s.series[at].since <= s.step.time:
		return at, true
	case id.variable != 0 && !t.admit(id):
		return 0, false
	case ok:
		s.series[at].since = s.step.time
		return at, true
	}
	if s.seriesAt == nil {
		s.seriesAt = map[seriesID]int{}
		s.rowAt = map[uint64]*sum{}
	}
	s.seriesAt[id] = len(s.series)
	s.series = append(s.series, series{id, bytes.Clone(json), s.step.time})
	return len(s.series) - 1, true
}

func (t *Table) count(kind process.MilestoneKind, element, millis uint64) {
	s := &t.sums
	if len(s.step.targets) == 0 {
		t.chooseTargets()
	}
	for _, target := range s.step.targets {
		switch runs := &s.rowOf(target, element).runs; kind {
		case process.Completed:
			runs.AddCompleted(millis)
		case process.Terminated:
			runs.Terminated++
		default:
			runs.Incidents++
		}
	}
}

// rowOf uses the memory of the sums before the last Flush again.
func (s *sums) rowOf(series int, element uint64) *sum {
	id := uint64(series)<<32 | element
	if row := s.rowAt[id]; row != nil {
		return row
	}
	s.rows = slices.Grow(s.rows, 1)[:len(s.rows)+1]
	last := &s.rows[len(s.rows)-1]
	if *last == nil {
		*last = new(sum)
	}
	row := *last
	row.series = series
	row.element = element
	row.runs.Clear()
	s.rowAt[id] = row
	return row
}

// Flush writes what has been added.
func (t *Table) Flush() {
	t.flushReached()
	s := &t.sums
	for _, row := range s.rows {
		of := s.series[row.series]
		key := t.key(uint32(of.hour), rowRuns, of.definition, row.element)
		if of.variable != 0 {
			key = append(t.key(uint32(of.hour), rowRunsOfValue, of.definition, of.variable, row.element), of.value...)
		}
		Decode(t.rows.Get(key), &s.stored).Add(&row.runs)
		size := s.stored.SizeVT()
		s.encoded = slices.Grow(s.encoded[:0], size)[:size]
		_, _ = s.stored.MarshalToSizedBufferVT(s.encoded) // It has only numbers.
		t.rows.Put(key, s.encoded)
	}
	s.series = s.series[:0]
	s.rows = s.rows[:0]
	s.recent = 0
	clear(s.seriesAt)
	clear(s.rowAt)
}

// Decode reads a row of runs into the memory of earlier ones, and returns that.
func Decode(row []byte, into *api.Runs) *api.Runs {
	into.Clear()
	if err := into.UnmarshalVT(row); err != nil {
		panic(fmt.Sprintf("view: a row of statistics of %d bytes cannot be read: %v", len(row), err))
	}
	return into
}
