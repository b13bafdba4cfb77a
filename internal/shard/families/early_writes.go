package families

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// An early write is one that an instance makes ahead of its backlog.
//
// The problem: a repair takes effect during a suspension, and the inputs that were acknowledged before it only afterwards.
//
// The invariant: a repair goes before those inputs, but they undo no variable that its request has set, nor a job's retries.
//
// The steps:
//
//  1. The variables that a request sets join the backlog too, at its place. So do the conditional events that they cause, if those must wait.
//  2. What the model computes for such a variable, in a step that comes after the request, is kept at the same place.
//     Nothing else that it computes is kept, because a queued input may build on it.
//  3. In its turn, an early write sets again the variables that have neither its value nor that of a later one.
//     Only an earlier input can have changed those.

// hashesOf returns what stands for a variable, and for that with a value.
func hashesOf(scope uint64, name, value []byte) (variable, both uint64) {
	variable = xxhash.Sum64(append(rows.NumberValue(scope), name...))
	return variable, withValue(variable, value)
}

func withValue(variable uint64, value []byte) uint64 { return variable ^ xxhash.Sum64(value) }

// KeepRepair is called after the step of a request that a suspended instance has taken ahead of earlier work or inputs.
func (ft *Table) KeepRepair(i *instances.Instance, req *api.Request, place *record.InputPlace) {
	carried := map[string]bool{}
	for _, activation := range req.GetModify().GetActivate() {
		for _, scoped := range activation.Variables {
			for name := range variables.All(scoped.Variables) {
				carried[string(name)] = true
			}
		}
	}
	isCarried := func(name []byte) bool { return req.GetSetVariables() != nil || carried[string(name)] }
	former := map[uint64][]byte{}
	for _, v := range slices.Backward(ft.Runner.Replaced()) {
		if variable, _ := hashesOf(v.Scope, v.Name, nil); isCarried(v.Name) {
			former[variable] = v.Value
		}
	}
	placeOf := func(scope uint64, name []byte) *record.InputPlace {
		if isCarried(name) {
			return place
		}
		return ft.pendingOf(i.Key).latestPlace(scope, name)
	}
	var from uint64
	if set := req.GetSetVariables(); !set.GetLocal() && set.GetScopeKey() != i.Key {
		from = set.GetScopeKey()
	}
	ft.keepWrites(i, placeOf, from, former, ft.Runner.Written(func(scope uint64, name []byte, _ process.Origin) bool { return placeOf(scope, name) != nil }))
	if update := req.GetUpdateJob(); update.GetRetries() > 0 && ft.HasQueuedInputs(i.Key) {
		in := ft.inputAt(place)
		in.Retries = &api.UpdateJob{JobKey: update.JobKey, Retries: update.Retries}
		in.WrittenAt = i.Version
		ft.Collect(i.Instance, in)
	}
	_, queued := ft.Runner.MetConditions()
	for _, wait := range queued {
		ft.queueEvent(i.Instance, wait, place)
	}
}

func (ft *Table) inputAt(place *record.InputPlace) *record.Input {
	return &record.Input{At: place.At, Serial: place.Serial, Block: place.Block, Cause: ft.Unheld().At(momentOf(place)).Record()}
}

// isCatchingUp reports whether an instance is taking its backlog, or is about to.
func (ft *Table) isCatchingUp(inst *process.Instance) bool {
	f := ft.loaded.Get(inst.Family())
	return f != nil && f.backlogIndex(inst.Key) >= 0
}

// IsAheadOfBacklog reports whether an instance is suspended, or in the run that its resumption has continued.
func (ft *Table) IsAheadOfBacklog(inst *process.Instance) bool {
	f := ft.loaded.Get(inst.Family())
	return inst.Suspended() || f != nil && f.Run != nil && f.Resumed == inst.Key
}

// keepComputed is called after each step of an instance that has been resumed.
func (ft *Table) keepComputed(i *instances.Instance) {
	if ft.isCatchingUp(i.Instance) && ft.Backlog(i.Key).EarlyBytes > 0 {
		ft.keepWrites(i, ft.pendingOf(i.Key).latestPlace, 0, nil, ft.Runner.Written(ft.buildsOn(i.Instance)))
	}
}

// buildsOn returns a function that reports whether a write of the running step comes after the early write of its variable. All of the
// run that a resumption continues does, and after that the effective time of the token decides.
func (ft *Table) buildsOn(inst *process.Instance) func(uint64, []byte, process.Origin) bool {
	isAhead := ft.IsAheadOfBacklog(inst)
	return func(scope uint64, name []byte, by process.Origin) bool {
		place := ft.pendingOf(inst.Key).latestPlace(scope, name)
		return place != nil && (isAhead || !ft.CauseWith(by).Since().Before(momentOf(place)))
	}
}

// keepWrites adds some writes of the latest step to the backlog, each at the place of its variable.
// from is Input.written_from, and former has the values that a request has replaced in watched variables.
func (ft *Table) keepWrites(i *instances.Instance, placeOf func(scope uint64, name []byte) *record.InputPlace, from uint64, former map[uint64][]byte, writes []process.Write) {
	if i.State != api.State_ACTIVE {
		return
	}
	var inputs []*record.Input
	bySerial := map[uint64]*record.Input{}
	for _, w := range writes {
		for name, value := range variables.All(w.Variables) {
			place := placeOf(w.Scope, name)
			in := bySerial[place.Serial]
			if in == nil {
				in = ft.inputAt(place)
				in.WrittenAt = i.Version
				in.WrittenFrom = from
				bySerial[place.Serial] = in
				inputs = append(inputs, in)
			}
			addWrite(in, w.Scope, name, value)
			if variable, _ := hashesOf(w.Scope, name, nil); former[variable] != nil {
				in.Watched = append(in.Watched, variable)
				ft.Rows.Put(changeKey(i.Key, variable, momentOf(place)), ft.Encode(&record.PendingChange{Place: place, Version: i.Version, FormerValue: former[variable]}))
			}
		}
	}
	held, _ := ft.Runner.MetConditions()
	for _, in := range inputs {
		ft.Collect(i.Instance, in)
		ft.pendingOf(i.Key).count(in, 1)
		if len(held) > 0 {
			ft.Rows.Put(metKey(i.Key, in.Serial, in.WrittenAt), ft.Encode(&record.MetConditions{Waits: slices.Sorted(slices.Values(held))}))
		}
	}
}

func addWrite(in *record.Input, scope uint64, name, value []byte) {
	if n := len(in.Writes); n == 0 || in.Writes[n-1].Scope != scope {
		in.Writes = append(in.Writes, &record.ScopeWrite{Scope: scope})
	}
	last := in.Writes[len(in.Writes)-1]
	last.Variables = variables.Append(last.Variables, name, value)
}

// IsEarlyWrite reports whether an input, which may be nil, is the turn of an early write, of its event or of a repaired token.
func IsEarlyWrite(in *record.Input) bool {
	return len(in.GetWrites()) > 0 || in.GetWritten() != nil || in.GetEvent() != nil || in.GetRetries() != nil || in.GetToken() != nil
}

// writesOf returns nil unless an input is an early write, or a write that cluster version 2 has queued.
func (ft *Table) writesOf(inst *process.Instance, in *record.Input) []process.Write {
	if in.Journalled {
		return ft.Runner.WritesOf(inst, in.Request.GetRequest().GetSetVariables())
	}
	writes := ft.Runner.WritesOf(inst, in.Written)
	for _, w := range in.Writes {
		writes = append(writes, process.Write{Scope: w.Scope, Variables: w.Variables})
		if in.WrittenFrom != 0 && inst.HasFailedSince(in.WrittenFrom, in.WrittenAt) { // That has created local variables.
			now := ft.Runner.WritesOf(inst, &api.SetVariables{ScopeKey: in.WrittenFrom, Variables: w.Variables})
			writes = append(writes, slices.DeleteFunc(now, func(inner process.Write) bool { return inner.Scope <= w.Scope })...)
		}
	}
	return writes
}

// TakeEarlyWrite gives an early write its turn. i may be nil.
func (ft *Table) TakeEarlyWrite(i *instances.Instance, in *record.Input) {
	if i == nil || i.State != api.State_ACTIVE {
		return
	}
	ft.endPassing(i.Key, in)
	var step []byte
	switch c := (process.Cause{Time: ft.Meta.Now}); {
	case in.Token != nil:
		step = ft.takeTokenTurn(i.Instance, in)
	case in.Retries != nil:
		step = ft.Runner.RestoreRetries(i.Instance, c, in.Retries, in.WrittenAt)
	default:
		step = ft.restore(i.Instance, in)
	}
	if step != nil {
		ft.Instances.Record(i, step)
	}
}

// restore is the turn of some variables, and of their events.
func (ft *Table) restore(inst *process.Instance, in *record.Input) (step []byte) {
	checks := ft.takeChecks(inst, in)
	ft.pendingOf(inst.Key).count(in, -1)
	for _, variable := range in.Watched {
		ft.Rows.Delete(changeKey(inst.Key, variable, state.Moment{At: in.At, Serial: in.Serial}))
	}
	met := rows.Load[record.MetConditions](ft.Rows, metKey(inst.Key, in.Serial, in.WrittenAt))
	if met != nil {
		ft.Rows.Delete(metKey(inst.Key, in.Serial, in.WrittenAt))
	}
	hasEvent := func(wait uint64) bool { return ft.hasEvent(inst.Key, in.Serial, met, wait) }
	return ft.Runner.RestoreVariables(inst, process.Cause{Time: ft.Meta.Now}, ft.writesOf(inst, in), checks, hasEvent, ft.pendingOf(inst.Key).has)
}
