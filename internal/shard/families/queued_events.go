package families

import (
	"slices"

	"github.com/millrace-io/millrace/internal/process"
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
func (ft *Table) TakeQueuedEvent(inst *process.Instance, wait uint64) bool {
	if !ft.isAheadOfBacklog(inst) {
		return false
	}
	found := ft.Rows.FirstKeys(eventsOf(inst.Key, wait), eventsOf(inst.Key, wait).End(), 1)
	for _, row := range found {
		key := slices.Clone(ft.Rows.Get(row))
		in := rows.Load[record.Input](ft.Rows, key)
		ft.resizeBacklog(in, -in.SizeVT())
		ft.Rows.Delete(key)
		ft.Rows.Delete(row)
	}
	return len(found) > 0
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

// ValueBefore implements process.Host.
func (ft *Table) ValueBefore(inst *process.Instance, of process.Origin, v process.Variable, recheck uint64) []byte {
	if !ft.isCatchingUp(inst) || ft.isAheadOfBacklog(inst) {
		return nil
	}
	pending := ft.pendingOf(inst.Key)
	variable, _ := hashesOf(v.Scope, v.Name, nil)
	since := ft.CauseWith(of).Since()
	n := slices.IndexFunc(pending.changes[variable], func(c pendingChange) bool { return since.Before(momentOf(c.Place)) })
	if n < 0 || !pending.has(v.Scope, v.Name, v.Value) {
		return nil
	}
	// The check in that write's turn does the same for the next.
	next := pending.changes[variable][n]
	if recheck != 0 && !ft.hasEvent(inst.Key, next.QueuedWrite, recheck) {
		ft.queueEvent(inst, recheck, next.Place)
	}
	return next.former
}

func momentOf(p *record.InputPlace) state.Moment { return state.Moment{At: p.At, Serial: p.Serial} }
