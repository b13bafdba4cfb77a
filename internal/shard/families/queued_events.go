package families

import (
	"bytes"
	"slices"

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
func (ft *Table) hasEvent(instance uint64, q *record.QueuedWrite, wait uint64) bool {
	_, isInRun := slices.BinarySearch(q.GetMet(), wait)
	return isInRun || ft.Rows.Get(eventsOf(instance, wait).Number(q.GetPlace().GetSerial())) != nil
}

func (ft *Table) queueEvent(inst *process.Instance, wait uint64, place *record.InputPlace) {
	in := ft.inputAt(place)
	in.Event = &record.QueuedEvent{Wait: wait}
	ft.Rows.Put(eventsOf(inst.Key, wait).Number(place.Serial), ft.collect(inst, in))
}

// TakeQueuedEvent implements process.Host.
func (ft *Table) TakeQueuedEvent(inst *process.Instance, wait uint64) (earlier [][]byte, write process.Origin) {
	if !ft.isAheadOfBacklog(inst) {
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

// pendingWrites is an index of one instance's early writes.
type pendingWrites struct {
	instance uint64
	// values has the hash of each variable with each of its values, and changes those of each watched variable, in order.
	values  map[uint64]bool
	changes map[uint64][]pendingChange
}

type pendingChange struct {
	*record.QueuedWrite
	former []byte
}

func (p *pendingWrites) has(scope uint64, name, value []byte) bool {
	_, withValue := hashesOf(scope, name, value)
	return p.values[withValue]
}

// pendingOf returns an index that is valid until the command ends or those writes change.
func (ft *Table) pendingOf(instance uint64) *pendingWrites {
	if ft.pending != nil && ft.pending.instance == instance {
		return ft.pending
	}
	ft.pending = &pendingWrites{instance, map[uint64]bool{}, map[uint64][]pendingChange{}}
	for _, q := range ft.earlyWrites(instance).Queued {
		ft.Meter.ChargeWork(len(q.Values))
		for _, withValue := range q.Values {
			ft.pending.values[withValue] = true
		}
		for n, variable := range q.Watched {
			ft.pending.changes[variable] = append(ft.pending.changes[variable], pendingChange{q, slices.Clone(q.FormerValues[n])})
		}
	}
	return ft.pending
}

// changeAfter returns the first early write that changes a variable after a token's time, if the variable has a value that any of those has given it.
func (ft *Table) changeAfter(inst *process.Instance, of process.Origin, v process.Variable) (next pendingChange, found bool) {
	if !ft.isCatchingUp(inst) || ft.isAheadOfBacklog(inst) {
		return next, false
	}
	pending := ft.pendingOf(inst.Key)
	variable, _ := hashesOf(v.Scope, v.Name, nil)
	since := ft.CauseWith(of).Since()
	n := slices.IndexFunc(pending.changes[variable], func(c pendingChange) bool { return since.Before(momentOf(c.Place)) })
	if n < 0 || !pending.has(v.Scope, v.Name, v.Value) {
		return next, false
	}
	return pending.changes[variable][n], true
}

// NoteValue implements process.Host. It keeps an earlier input's value from being taken for that of an early write.
func (ft *Table) NoteValue(inst *process.Instance, by process.Origin, v process.Variable) {
	next, found := ft.changeAfter(inst, by, v)
	if !found || bytes.Equal(next.former, v.Value) {
		return
	}
	early := ft.earlyWrites(inst.Key)
	variable, _ := hashesOf(v.Scope, v.Name, nil)
	for _, q := range early.Queued {
		if n := slices.Index(q.Watched, variable); n >= 0 && q.Place.Serial == next.Place.Serial {
			q.FormerValues[n] = v.Value
		}
	}
	ft.saveEarlyWrites(inst.Key, early)
}

// markUnchanged is called as the turn of an early write begins. That causes no event at a wait for whose variables it is no change.
func (ft *Table) markUnchanged(inst *process.Instance, q *record.QueuedWrite) {
	place := backlogOf(inst).Time(q.Place.At).Number(q.Place.Serial)
	for _, key := range ft.Rows.FirstKeys(place, place.End(), state.RowsPerItem) {
		if in := rows.Load[record.Input](ft.Rows, key); in.Event != nil && !in.Event.Unchanged && !ft.Meter.Exhausted() && ft.onlyRepeats(inst, q, in.Event.Wait) {
			before := in.SizeVT()
			in.Event.Unchanged = true
			ft.Rows.Put(key, ft.Encode(in))
			ft.resizeBacklog(in, in.SizeVT()-before)
		}
	}
}

// onlyRepeats reports whether an early write sets some variables of a wait, and each to the value that it has as of then.
func (ft *Table) onlyRepeats(inst *process.Instance, q *record.QueuedWrite, wait uint64) (repeats bool) {
	for _, v := range inst.WatchedBy(wait) {
		variable, _ := hashesOf(v.Scope, v.Name, nil)
		ft.Meter.ChargeWork(len(q.Values))
		if n := slices.Index(q.Watched, variable); n >= 0 {
			repeats = ft.pendingOf(inst.Key).has(v.Scope, v.Name, v.Value) && slices.Contains(q.Values, withValue(variable, q.FormerValues[n]))
			if !repeats {
				break
			}
		}
	}
	return repeats
}

// ValueBefore implements process.Host.
func (ft *Table) ValueBefore(inst *process.Instance, of process.Origin, v process.Variable, recheck uint64) []byte {
	next, found := ft.changeAfter(inst, of, v)
	if !found {
		return nil
	}
	// The check in that write's turn does the same for the next.
	if recheck != 0 && !ft.hasEvent(inst.Key, next.QueuedWrite, recheck) {
		ft.queueEvent(inst, recheck, next.Place)
	}
	return next.former
}

func momentOf(p *record.InputPlace) state.Moment { return state.Moment{At: p.At, Serial: p.Serial} }
