package families

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// An early write is one that an instance makes ahead of its backlog. This file owns the annex rows of the kind rows.AnnexEarlyWrites.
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

func earlyWritesKey(instance uint64) rows.Key { return rows.Annex(instance, rows.AnnexEarlyWrites) }

func (ft *Table) earlyWrites(instance uint64) *record.EarlyWrites {
	return cmp.Or(rows.Load[record.EarlyWrites](ft.Rows, earlyWritesKey(instance)), new(record.EarlyWrites))
}

func (ft *Table) saveEarlyWrites(instance uint64, early *record.EarlyWrites) {
	ft.pending = nil
	if len(early.Queued) == 0 {
		ft.Rows.Delete(earlyWritesKey(instance))
	} else {
		ft.Rows.Put(earlyWritesKey(instance), ft.Encode(early))
	}
}

// hashesOf returns what stands for a variable, and for that with a value.
func hashesOf(scope uint64, name, value []byte) (variable, both uint64) {
	variable = xxhash.Sum64(append(rows.NumberValue(scope), name...))
	return variable, withValue(variable, value)
}

func withValue(variable uint64, value []byte) uint64 { return variable ^ xxhash.Sum64(value) }

// KeepRepair is called after the step of a request that a suspended instance has taken ahead of earlier work or inputs.
func (ft *Table) KeepRepair(i *instances.Instance, req *api.Request, place *record.InputPlace) {
	early := ft.earlyWrites(i.Key)
	carried := map[string]bool{}
	for _, activation := range req.GetModify().GetActivate() {
		for _, scoped := range activation.Variables {
			for name := range variables.All(scoped.Variables) {
				carried[string(name)] = true
			}
		}
	}
	places := ft.latestPlaces(early)
	isCarried := func(name []byte) bool { return req.GetSetVariables() != nil || carried[string(name)] }
	former := map[uint64][]byte{}
	for _, v := range slices.Backward(ft.Runner.Replaced()) {
		if variable, _ := hashesOf(v.Scope, v.Name, nil); isCarried(v.Name) {
			former[variable] = v.Value
		}
	}
	ft.keepWrites(i, early, places, former, ft.Runner.Written(func(scope uint64, name []byte, _ process.Origin) bool {
		variable, _ := hashesOf(scope, name, nil)
		if isCarried(name) {
			places[variable] = place
		}
		return places[variable] != nil
	}))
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

// isAheadOfBacklog reports whether an instance is suspended, or in the run that its resumption has continued.
func (ft *Table) isAheadOfBacklog(inst *process.Instance) bool {
	f := ft.loaded.Get(inst.Family())
	return inst.Suspended() || f != nil && f.Run != nil && f.Resumed == inst.Key
}

// keepComputed is called after each step of an instance that has been resumed.
func (ft *Table) keepComputed(i *instances.Instance) {
	if !ft.isCatchingUp(i.Instance) {
		return
	}
	if early := ft.earlyWrites(i.Key); len(early.Queued) > 0 {
		places := ft.latestPlaces(early)
		ft.keepWrites(i, early, places, nil, ft.Runner.Written(ft.buildsOn(i.Instance, places)))
	}
}

// buildsOn returns a function that reports whether a write of the running step comes after the early write of its variable. All of the
// run that a resumption continues does, and after that the effective time of the token decides.
func (ft *Table) buildsOn(inst *process.Instance, places map[uint64]*record.InputPlace) func(uint64, []byte, process.Origin) bool {
	isAhead := ft.isAheadOfBacklog(inst)
	return func(scope uint64, name []byte, by process.Origin) bool {
		variable, _ := hashesOf(scope, name, nil)
		place := places[variable]
		return place != nil && (isAhead || !ft.CauseWith(by).Since().Before(momentOf(place)))
	}
}

// latestPlaces returns the place of each variable's latest early write.
func (ft *Table) latestPlaces(early *record.EarlyWrites) map[uint64]*record.InputPlace {
	latest := map[uint64]*record.InputPlace{}
	for _, queued := range early.Queued {
		ft.Meter.ChargeWork(len(queued.Variables))
		for _, variable := range queued.Variables {
			if queued.Place.Serial > latest[variable].GetSerial() {
				latest[variable] = queued.Place
			}
		}
	}
	return latest
}

// keepWrites adds some writes of the latest step to the backlog, each at the place of its variable.
// former has the values that a request has replaced in watched variables.
func (ft *Table) keepWrites(i *instances.Instance, early *record.EarlyWrites, places map[uint64]*record.InputPlace, former map[uint64][]byte, writes []process.Write) {
	if i.State != api.State_ACTIVE {
		return
	}
	var inputs []*record.Input
	var added []*record.QueuedWrite
	index := map[uint64]int{}
	held, _ := ft.Runner.MetConditions()
	for _, w := range writes {
		for name, value := range variables.All(w.Variables) {
			variable, withValue := hashesOf(w.Scope, name, value)
			place := places[variable]
			n, known := index[place.Serial]
			if !known {
				n = len(inputs)
				index[place.Serial] = n
				inputs = append(inputs, ft.inputAt(place))
				inputs[n].WrittenAt = i.Version
				added = append(added, &record.QueuedWrite{Place: place, Version: i.Version, Met: slices.Sorted(slices.Values(held))})
			}
			addWrite(inputs[n], w.Scope, name, value)
			added[n].Variables = append(added[n].Variables, variable)
			added[n].Values = append(added[n].Values, withValue)
			if former[variable] != nil {
				added[n].Watched = append(added[n].Watched, variable)
				added[n].FormerValues = append(added[n].FormerValues, former[variable])
			}
		}
	}
	if inputs == nil {
		return
	}
	for _, in := range inputs {
		ft.Collect(i.Instance, in)
	}
	early.Queued = append(early.Queued, added...)
	ft.saveEarlyWrites(i.Key, early)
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

// writesOf returns nil unless an input is an early write.
func (ft *Table) writesOf(inst *process.Instance, in *record.Input) []process.Write {
	writes := ft.Runner.WritesOf(inst, in.Written)
	for _, w := range in.Writes {
		writes = append(writes, process.Write{Scope: w.Scope, Variables: w.Variables})
	}
	return writes
}

// TakeEarlyWrite gives an early write its turn. i may be nil.
func (ft *Table) TakeEarlyWrite(i *instances.Instance, in *record.Input) {
	if i == nil || i.State != api.State_ACTIVE {
		return
	}
	early := ft.earlyWrites(i.Key)
	var own *record.QueuedWrite
	if n := slices.IndexFunc(early.Queued, func(q *record.QueuedWrite) bool { return q.Place.Serial == in.Serial && q.Version == in.WrittenAt }); n >= 0 {
		own = early.Queued[n]
		ft.markUnchanged(i.Instance, own)
		early.Queued = slices.Delete(early.Queued, n, n+1)
		ft.saveEarlyWrites(i.Key, early)
	}
	var step []byte
	switch c := (process.Cause{Time: ft.Meta.Now}); {
	case in.Event != nil:
		ft.Rows.Delete(eventsOf(i.Key, in.Event.Wait).Number(in.Serial))
		step = ft.Runner.TakeEvent(i.Instance, c, in.Event.Wait, in.Event.Unchanged)
	case in.Token != nil:
		step = ft.takeTokenTurn(i.Instance, in)
	case in.Retries != nil:
		step = ft.Runner.RestoreRetries(i.Instance, c, in.Retries, in.WrittenAt)
	default:
		hasEvent := func(wait uint64) bool { return ft.hasEvent(i.Key, own, wait) }
		step = ft.Runner.RestoreVariables(i.Instance, c, ft.writesOf(i.Instance, in), hasEvent, ft.pendingOf(i.Key).has)
	}
	if step != nil {
		ft.Instances.Record(i, step)
	}
}
