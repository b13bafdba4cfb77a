package families

import (
	"bytes"
	"slices"

	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// This file implements process.QueuedEvents, and owns the annex rows of the kind rows.AnnexQueuedEvent.

func eventsOf(instance, wait uint64) rows.Key {
	return rows.Annex(instance, rows.AnnexQueuedEvent).Number(wait)
}

// hasEvent reports whether an early write has had its event at a wait, or has queued it.
func (ft *Table) hasEvent(instance, serial uint64, met *record.MetConditions, wait uint64) bool {
	_, isInRun := slices.BinarySearch(met.GetWaits(), wait)
	return isInRun || ft.Rows.Get(eventsOf(instance, wait).Number(serial)) != nil
}

func (ft *Table) queueEvent(inst *process.Instance, wait uint64, place *record.InputPlace) {
	in := ft.inputAt(place)
	in.Event = &record.QueuedEvent{Wait: wait}
	ft.Rows.Put(eventsOf(inst.Key, wait).Number(place.Serial), ft.collect(inst, in))
}

// TakeQueuedEvent implements process.Host.
func (ft *Table) TakeQueuedEvent(inst *process.Instance, wait uint64) (earlier [][]byte, write process.Origin) {
	if !ft.IsAheadOfBacklog(inst) {
		return nil, ""
	}
	first := ft.Rows.FirstKeys(eventsOf(inst.Key, wait), eventsOf(inst.Key, wait).End(), 1)
	if len(first) == 0 {
		return nil, ""
	}
	key := slices.Clone(ft.Rows.Get(first[0]))
	in := rows.Load[record.Input](ft.Rows, key)
	ft.resizeBacklog(in, -in.SizeVT())
	ft.Rows.Delete(key)
	ft.Rows.Delete(first[0])
	return ft.variablesBefore(inst, key), ft.originOf(state.CauseOf(in.Cause))
}

// variablesBefore returns those of the inputs before a row of the backlog, or nil if they exceed these bounds.
func (ft *Table) variablesBefore(inst *process.Instance, row rows.Key) (documents [][]byte) {
	const maxInputs, maxBytes = 256, api.MaxRequestVariables
	var count, size int
	ft.Rows.Scan(backlogOf(inst), row, func(_, value []byte) bool {
		count++
		size += len(value)
		if count > maxInputs || size > maxBytes {
			documents = nil
			return false
		}
		in := rows.Parse[record.Input](bytes.Clone(value))
		if in.Journalled {
			_, _, variables := DescribeInput(in)
			documents = append(documents, variables)
		}
		for _, w := range in.Writes {
			documents = append(documents, w.Variables)
		}
		return true
	})
	return documents
}

// changeAfter returns the first early write that changes a variable after a token's time, and the key of its row.
// It returns nil unless the variable has a value that an early write has given it.
func (ft *Table) changeAfter(inst *process.Instance, of process.Origin, v process.Variable) (next *record.PendingChange, row rows.Key) {
	if !ft.isCatchingUp(inst) || !ft.pendingOf(inst.Key).has(v.Scope, v.Name, v.Value) {
		return nil, nil
	}
	variable, _ := hashesOf(v.Scope, v.Name, nil)
	ft.Rows.Scan(rows.After(changeKey(inst.Key, variable, ft.CauseWith(of).Since())), changesOf(inst.Key, variable).End(), func(key, value []byte) bool {
		next = rows.Parse[record.PendingChange](bytes.Clone(value))
		row = bytes.Clone(key)
		return false
	})
	return next, row
}

// NoteValue implements process.Host. It keeps an earlier input's value from being taken for that of an early write.
func (ft *Table) NoteValue(inst *process.Instance, by process.Origin, v process.Variable) {
	if next, row := ft.changeAfter(inst, by, v); next != nil && !ft.IsAheadOfBacklog(inst) && !bytes.Equal(next.FormerValue, v.Value) {
		next.FormerValue = v.Value
		ft.Rows.Put(row, ft.Encode(next))
	}
}

// maxChecksOfTurn bounds the events that one turn takes. The rest have turns of their own.
const maxChecksOfTurn = 1024

// takeChecks is called as the turn of an early write or of an event begins. It removes the other events of that place from the
// backlog, because all the checks of one write come before any of their paths.
func (ft *Table) takeChecks(inst *process.Instance, first *record.Input) (checks []process.QueuedCheck) {
	values := map[uint64]bool{}
	for n := 0; n < len(first.Writes) && len(first.Watched) > 0; n++ {
		for name, value := range variables.All(first.Writes[n].Variables) {
			_, both := hashesOf(first.Writes[n].Scope, name, value)
			values[both] = true
		}
	}
	at := state.Moment{At: first.At, Serial: first.Serial}
	take := func(wait uint64) {
		ft.Rows.Delete(eventsOf(inst.Key, wait).Number(at.Serial))
		checks = append(checks, process.QueuedCheck{Wait: wait, Unchanged: len(values) > 0 && ft.onlyRepeats(inst, at, values, wait)})
	}
	if first.Event != nil {
		take(first.Event.Wait)
	}
	events := backlogOf(inst).Time(at.At).Number(at.Serial).Kind(rankOfEvents)
	for _, key := range ft.Rows.FirstKeys(events, events.End(), maxChecksOfTurn) {
		in := rows.Load[record.Input](ft.Rows, key)
		ft.Rows.Delete(key)
		ft.resizeBacklog(in, -in.SizeVT())
		take(in.Event.Wait)
	}
	return checks
}

// onlyRepeats reports whether the early write at some place sets some variables of a wait, and each to the value that it has as of then.
func (ft *Table) onlyRepeats(inst *process.Instance, at state.Moment, values map[uint64]bool, wait uint64) (repeats bool) {
	for _, v := range inst.WatchedBy(wait) {
		variable, _ := hashesOf(v.Scope, v.Name, nil)
		if change := rows.Load[record.PendingChange](ft.Rows, changeKey(inst.Key, variable, at)); change != nil {
			repeats = ft.pendingOf(inst.Key).has(v.Scope, v.Name, v.Value) && values[withValue(variable, change.FormerValue)]
			if !repeats {
				break
			}
		}
	}
	return repeats
}

// ValueBefore implements process.Host.
func (ft *Table) ValueBefore(inst *process.Instance, of process.Origin, v process.Variable, recheck uint64) []byte {
	next, _ := ft.changeAfter(inst, of, v)
	if next != nil && recheck != 0 { // The check in that write's turn does the same for the next.
		met := rows.Load[record.MetConditions](ft.Rows, metKey(inst.Key, next.Place.Serial, next.Version))
		if !ft.hasEvent(inst.Key, next.Place.Serial, met, recheck) {
			ft.queueEvent(inst, recheck, next.Place)
		}
	}
	return next.GetFormerValue()
}

func momentOf(p *record.InputPlace) state.Moment { return state.Moment{At: p.At, Serial: p.Serial} }
