package view

import (
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/view/hourly"
)

// This is the part of statistics that takes steps from journals, where it has no notes of them.

const (
	// A slice ends once it has read so many bytes of journals.
	retracedPerSlice = 256 << 10
	// maxRetracedForChange bounds what catching up may read for one commit, which cannot be divided.
	maxRetracedForChange = 16 << 20
)

// sliceBudget returns a function that reports whether a slice that begins now has read or parsed enough.
func (st *statistics) sliceBudget() (isSpent func() bool) {
	loadUntil := st.shard.LoadedBytes() + retracedPerSlice
	parseUntil := st.shard.ParseWork() + shard.SliceParseWork
	return func() bool { return st.shard.LoadedBytes() >= loadUntil || st.shard.ParseWork() >= parseUntil }
}

// catchUp counts some of the changes between the cursor and the queue. It reports false if a step lies too deep in a long journal.
func (st *statistics) catchUp() (ok bool) {
	isSpent := st.sliceBudget()
	for folds := 0; st.behind() && folds < foldsPerSlice && !isSpent(); folds++ {
		var notes []byte
		loadUntil := st.shard.LoadedBytes() + maxRetracedForChange
		for _, c := range joinSteps(st.shard.AppendChanges(nil, st.state.Cursor+1)) {
			var unfinished *process.Instance
			isKept := st.shard.Visit(c.Instance, func(kept shard.Kept) {
				unfinished = kept.Retrace(nil, c.Version-c.Events, c.Version, func(then *process.Instance) { notes = appendNote(notes, c.Instance, st.noteOf(then)) })
			})
			if unfinished != nil || st.shard.LoadedBytes() > loadUntil {
				return false
			}
			if !isKept {
				notes = appendNote(notes, c.Instance, deletionNote)
			}
			folds++
		}
		st.add(notes)
		st.state.Cursor++
	}
	return true
}

// joinSteps makes one change of all those that a commit has for an instance.
func joinSteps(changes []shard.Change) (joined []shard.Change) {
	places := map[uint64]int{}
	for _, c := range changes {
		if at, ok := places[c.Instance]; ok {
			joined[at].Version = c.Version
			joined[at].Events += c.Events
		} else {
			places[c.Instance] = len(joined)
			joined = append(joined, c)
		}
	}
	return joined
}

// beginRecount begins a new generation, and gives up any other that is being made.
func (st *statistics) beginRecount() {
	st.state.Recount = &record.Recount{
		Generation: max(st.state.Serving, st.state.Recount.GetGeneration()) + 1,
		Settings:   st.shard.ProcessSettingsVersion(), Through: st.shard.LastKey(),
	}
	st.state.HasErased = false
	st.retraced = nil
	st.openTables()
}

// startOver gives up statistics that cannot be brought up to date.
func (st *statistics) startOver() {
	st.beginRecount()
	st.state.Serving = 0
	st.serving = nil
	st.state.Cursor = st.shard.LastChange()
	st.queue = nil
}

func (st *statistics) recountForNewIndexes() {
	if hasIndexAfter(st.shard.ProcessSettings(), max(st.state.Settings, st.state.Recount.GetSettings())) {
		st.beginRecount()
	}
}

// HurryRecount is for a new leader, whose predecessor may have finished a recount that this replica has not. It returns
// the first generation that cannot have erased instances which were no longer shown. The statistics must reflect the last change.
func (v *View) HurryRecount() (generation uint64) {
	st := v.statistics
	if st.state.HasErased {
		st.beginRecount()
	}
	if st.state.Recount == nil {
		return v.StatisticsGeneration()
	}
	st.state.Recount.Leisurely = false
	st.save()
	return uint64(st.state.Recount.Generation)
}

// StatisticsGeneration grows with each finished recount. It is zero while there are no statistics.
func (v *View) StatisticsGeneration() uint64 { return uint64(v.statistics.state.Serving) }

func (st *statistics) recountsUrgently() bool {
	return st.recounted != nil && !st.state.Recount.Leisurely
}

// awaitsRecount reports whether the recount will yet read the end of an instance's journal. If not, it needs that instance's notes.
func (st *statistics) awaitsRecount(key uint64) bool {
	r := st.state.Recount
	return key == r.After && r.Version != 0 || keys.Age(r.After) < keys.Age(key) && keys.Age(key) <= keys.Age(r.Through)
}

// recount counts some more journals, as they are now. So the cursor must be at the last change.
func (st *statistics) recount() {
	r := st.state.Recount
	if r.Version != 0 {
		st.recountInstance()
		return
	}
	instances, more := st.shard.InstancesAfter(r.After, foldsPerSlice)
	isSpent := st.sliceBudget() // It begins only here, because listing them can read as much as it allows.
	for _, key := range instances {
		if r.Version != 0 || isSpent() {
			return
		}
		if !st.awaitsRecount(key) {
			more = false
			break
		}
		r.After = key
		st.recountInstance()
	}
	switch {
	case more || r.Version != 0:
	case r.Displaced: // Now that it is known which values came first, all their runs can be counted.
		st.beginRecount()
		st.state.Recount.Leisurely = r.Leisurely
	default:
		st.recounted.Flush()
		st.state.Serving = r.Generation
		st.state.Settings = r.Settings
		st.state.Recount = nil
		st.hasOldRows = true
		st.openTables()
	}
}

func (st *statistics) addToRecount(key uint64, note hourly.Note) {
	if displaced := st.recounted.Add(key, note, st.shard.TimeOfEvent); displaced {
		st.state.Recount.Displaced = true
	}
}

// noteToRecount is noteOf, except that only the signals count of a step whose hour has gone.
func (st *statistics) noteToRecount(inst *process.Instance) hourly.Note {
	time, milestones := inst.Milestones()
	if time/hour >= int64(st.state.FirstHour) {
		return st.noteOf(inst)
	}
	signals := slices.DeleteFunc(slices.Clone(milestones), func(m process.Milestone) bool { return m.Kind != process.SignalReceived })
	if len(signals) == 0 {
		return nil
	}
	return hourly.AppendNote(nil, time, signals, nil)
}

// recountInstance counts the instance that the recount has reached, or a further part of its journal.
func (st *statistics) recountInstance() {
	r := st.state.Recount
	then := st.retraced
	st.retraced = nil
	st.shard.Visit(r.After, func(kept shard.Kept) {
		st.retraced = kept.Retrace(then, r.Version, kept.Version, func(then *process.Instance) {
			if note := st.noteToRecount(then); len(note) > 0 {
				st.addToRecount(r.After, note)
			}
		})
	})
	if st.retraced == nil {
		r.Version = 0
	} else {
		r.Version = max(r.Version, st.retraced.Version)
	}
}
