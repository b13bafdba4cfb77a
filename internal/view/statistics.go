package view

import (
	"encoding/binary"
	"unicode/utf8"

	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/storage/store"
	"github.com/millrace-io/millrace/internal/view/hourly"
)

var statisticsKey = []byte{stateKey[0], 1}

// maxQueuedNotes is in bytes, and lasts a busy shard for several seconds, in which it has to catch up.
const maxQueuedNotes = 4 << 20

// deletionNote stands for the deletion of an instance. The note of a step is longer.
var deletionNote = hourly.Note{0}

// statistics keeps a view's hourly.Table.
//
// The problem: an entry of the index can be computed again at any time, but a sum must get each step exactly once.
//
// The invariant: the serving table counts exactly the steps of the commit order up to the cursor. The cursor is
// written with the rows, so every checkpoint and snapshot has both or neither. Therefore:
//
//   - The queued notes are added only when the cursor has reached the change at which the queue begins. The steps
//     before that, which a restart or an overflow has lost, are first replayed from their journals.
//   - A sum cannot be divided, so both halves of a split count their journals anew. So does a store without
//     statistics, as after a restore or an upgrade. See recount.go.
//
// An hour is kept until the retention has passed since its end. So retention deletes no journal that has a run in any
// hour but the oldest, and nothing ever has to be subtracted.
type statistics struct {
	shard *shard.Shard
	rows  *store.Store
	state record.StatisticsState
	// Either may be nil.
	serving, recounted *hourly.Table
	// hasOldRows says that rows of earlier generations or hours may be left.
	hasOldRows bool

	// queue has the key and the note of every step after the change queueFrom, unless overflowed is set.
	queue      []byte
	queueFrom  uint64
	overflowed bool
	// retraced is the instance that the recount has stopped in, or nil if that has to be replayed again.
	retraced *process.Instance

	// Scratch.
	note   hourly.Note
	values []hourly.Value
}

func openStatistics(s *shard.Shard, rows *store.Store) *statistics {
	st := &statistics{shard: s, rows: rows, queueFrom: s.LastChange(), hasOldRows: true}
	state := &st.state
	if state.UnmarshalVT(rows.Get(statisticsKey)) != nil || state.Format != hourly.Format || state.FirstSlot != s.Slots.First || state.LastSlot != s.Slots.Last {
		st.startOver()
	}
	state.Format = hourly.Format
	state.FirstSlot = s.Slots.First
	state.LastSlot = s.Slots.Last
	st.openTables()
	return st
}

func (st *statistics) openTables() {
	st.serving = nil
	st.recounted = nil
	if st.state.Serving != 0 {
		st.serving = hourly.Open(st.rows, st.state.Serving)
	}
	if st.state.Recount != nil {
		st.recounted = hourly.Open(st.rows, st.state.Recount.Generation)
	}
}

// noteOf returns the note of an instance's latest step, which is empty if that has no milestones. inst is nil
// if it has been deleted. The note is valid until the next call.
func (st *statistics) noteOf(inst *process.Instance) hourly.Note {
	if inst == nil {
		return deletionNote
	}
	time, milestones := inst.Milestones()
	if len(milestones) == 0 {
		return nil
	}
	st.values = st.values[:0]
	settings := st.shard.ProcessSettings()
	for name := range indexedVariables(inst.Model, settings, settings.GetVersion()) {
		for from, value := range inst.SmallValues(name, maxSpelledValue) {
			st.values = append(st.values, hourly.Value{Variable: name, JSON: groupedValue(value), From: from})
		}
	}
	st.note = hourly.AppendNote(st.note[:0], time, milestones, st.values)
	clear(st.values)
	return st.note
}

// groupedValue returns the canonical spelling of a value, or nil if it cannot be counted apart.
func groupedValue(value []byte) []byte {
	if value == nil || !utf8.Valid(value) {
		return nil
	}
	if canonical := variables.Canonical(value); len(canonical) <= api.MaxGroupedValue {
		return canonical
	}
	return nil
}

// maxSpelledValue is what a value of api.MaxGroupedValue bytes takes if each of them is escaped.
const maxSpelledValue = 6 * api.MaxGroupedValue

func appendNote(notes []byte, key uint64, note hourly.Note) []byte {
	if len(note) == 0 {
		return notes
	}
	return appendPrefixed(binary.BigEndian.AppendUint64(notes, key), note)
}

func (st *statistics) enqueue(key uint64, note hourly.Note) {
	if len(st.queue) >= maxQueuedNotes {
		st.dropQueue()
	}
	if !st.overflowed {
		st.queue = appendNote(st.queue, key, note)
	}
}

func (st *statistics) dropQueue() {
	st.queue = nil
	st.overflowed = true
}

// StatisticsReflect reports whether the statistics can answer, with the commit order up to a change.
func (v *View) StatisticsReflect(change uint64) bool {
	return v.statistics.serving != nil && v.statistics.state.Cursor >= change
}

// FollowStatistics is Follow for the statistics.
func (v *View) FollowStatistics() {
	st := v.statistics
	if st.overflowed {
		st.queueFrom = st.shard.LastChange()
		st.overflowed = false
	}
	if first := firstKeptHour(st.shard, st.shard.Passed()); first > st.state.FirstHour {
		st.state.FirstHour = first
		st.hasOldRows = true
	}
	if !st.behind() && st.state.Cursor < st.shard.LastChange() {
		st.add(st.queue)
		st.queue = st.queue[:0]
		st.state.Cursor = st.shard.LastChange()
		st.save()
	}
}

func firstKeptHour(s *shard.Shard, now int64) uint32 {
	return uint32(max(0, now-s.Settings().GetRetention()) / hour)
}

// add counts some notes of steps that follow the cursor. The caller must move that, and save.
func (st *statistics) add(notes []byte) {
	for len(notes) > 0 {
		key := binary.BigEndian.Uint64(notes)
		var note []byte
		note, notes = cutPrefixed(notes[8:])
		if len(note) == len(deletionNote) {
			st.state.HasErased = st.state.HasErased || st.shard.Erased(key)
			continue
		}
		if st.serving != nil {
			st.serving.Add(key, note, st.shard.TimeOfEvent)
		}
		if st.recounted != nil && !st.awaitsRecount(key) {
			st.addToRecount(key, note)
		}
	}
}

func (st *statistics) save() {
	for _, table := range [...]*hourly.Table{st.serving, st.recounted} {
		if table != nil {
			table.Flush()
		}
	}
	state, _ := st.state.MarshalVT()
	st.rows.Put(statisticsKey, state)
}

func (st *statistics) behind() bool { return st.overflowed || st.state.Cursor < st.queueFrom }

func (st *statistics) busy() bool { return st.behind() || st.recountsUrgently() || st.hasOldRows }

func (st *statistics) idle() bool {
	return st.state.Cursor == st.shard.LastChange() && st.recounted == nil && !st.state.HasErased &&
		st.state.FirstHour >= firstKeptHour(st.shard, st.shard.Passed())
}

// advance does a bounded slice of background work. It must come right after FollowStatistics.
func (st *statistics) advance() {
	switch {
	case st.behind():
		if st.state.Cursor < st.shard.TrimmedChange() || !st.catchUp() {
			st.startOver()
		}
	case st.hasOldRows && st.serving != nil:
		st.hasOldRows = st.serving.DropBefore(st.state.FirstHour, uint32(st.shard.Passed()/hour), dropsPerSlice, st.shard.IsStored)
	case st.recounted != nil:
		st.recount()
	case st.state.HasErased:
		st.beginRecount()
		st.state.Recount.Leisurely = true
	default:
		return
	}
	st.save()
}
