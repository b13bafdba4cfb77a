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
	"github.com/millrace-io/millrace/internal/shard/state"
)

// An early write is one that an instance makes ahead of its backlog. This file owns the annex rows of the kind rows.AnnexEarlyWrites.
//
// The problem: a repair takes effect during a suspension, and the inputs that were acknowledged before it only afterwards.
//
// The invariant: a variable ends with the value of the write whose place is the latest, in whatever order the steps ran.
//
// The steps:
//
//  1. The variables that a repair carries join the backlog too, at the repair's place.
//  2. So does what a later repair or the unfinished run computes for one of those variables, having seen that repair.
//     Nothing else that the model computes is kept, because a queued input may build on it.
//  3. In its turn, such a write sets again the variables that have neither its value nor that of a later early write.
//     Only an earlier input can have changed those.

func earlyWritesKey(instance uint64) rows.Key { return rows.Annex(instance, rows.AnnexEarlyWrites) }

func (ft *Table) earlyWrites(instance uint64) *record.EarlyWrites {
	return cmp.Or(rows.Load[record.EarlyWrites](ft.Rows, earlyWritesKey(instance)), new(record.EarlyWrites))
}

func (ft *Table) saveEarlyWrites(instance uint64, early *record.EarlyWrites) {
	if early.SizeVT() == 0 {
		ft.Rows.Delete(earlyWritesKey(instance))
	} else {
		ft.Rows.Put(earlyWritesKey(instance), ft.Encode(early))
	}
}

// hashesOf returns what stands for a variable, and for that with a value.
func hashesOf(scope uint64, name, value []byte) (variable, withValue uint64) {
	variable = xxhash.Sum64(append(rows.NumberValue(scope), name...))
	return variable, variable ^ xxhash.Sum64(value)
}

// KeepRepair is called after the step of a repair that a suspended instance has taken ahead of earlier work or inputs.
func (ft *Table) KeepRepair(i *instances.Instance, req *api.Request) {
	early := ft.earlyWrites(i.Key)
	place := &record.InputPlace{At: ft.Meta.Now, Serial: ft.NextSerial(), Block: ft.Meta.Block}
	carried := map[string]bool{}
	for _, activation := range req.GetModify().GetActivate() {
		for _, scoped := range activation.Variables {
			for name := range variables.All(scoped.Variables) {
				carried[string(name)] = true
			}
		}
	}
	latest := ft.latestPlaces(early)
	ft.keepWrites(i, early, func(variable uint64, name []byte) *record.InputPlace {
		if req.GetSetVariables() != nil || carried[string(name)] || latest[variable] != nil {
			return place
		}
		return nil
	})
}

// keepWritesOfRun is called after each step of the run that an instance finishes after its resumption.
func (ft *Table) keepWritesOfRun(i *instances.Instance) {
	early := ft.earlyWrites(i.Key)
	if early.SizeVT() == 0 {
		return
	}
	latest := ft.latestPlaces(early)
	ft.keepWrites(i, early, func(variable uint64, _ []byte) *record.InputPlace { return latest[variable] })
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

// keepWrites adds the writes of the latest step to the backlog, apart from those that have no place.
func (ft *Table) keepWrites(i *instances.Instance, early *record.EarlyWrites, placeOf func(variable uint64, name []byte) *record.InputPlace) {
	if i.State != api.State_ACTIVE {
		return
	}
	var inputs []*record.Input
	var added []*record.QueuedWrite
	index := map[uint64]int{}
	for _, w := range ft.Runner.Written() {
		for name, value := range variables.All(w.Variables) {
			variable, withValue := hashesOf(w.Scope, name, value)
			place := placeOf(variable, name)
			if place == nil {
				continue
			}
			n, known := index[place.Serial]
			if !known {
				n = len(inputs)
				index[place.Serial] = n
				inputs = append(inputs, &record.Input{At: place.At, Serial: place.Serial, Block: place.Block, WrittenAt: i.Version, Cause: ft.Unheld().At(state.Moment{At: place.At, Serial: place.Serial}).Record()})
				added = append(added, &record.QueuedWrite{Place: place, Version: i.Version})
			}
			addWrite(inputs[n], w.Scope, name, value)
			added[n].Variables = append(added[n].Variables, variable)
			added[n].Values = append(added[n].Values, withValue)
		}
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

// IsEarlyWrite reports whether an input, which may be nil, is the turn of an early write.
func IsEarlyWrite(in *record.Input) bool { return len(in.GetWrites()) > 0 || in.GetWritten() != nil }

// writesOf returns nil unless an input is an early write.
func (ft *Table) writesOf(inst *process.Instance, in *record.Input) []process.Write {
	writes := ft.Runner.WritesOf(inst, in.Written)
	for _, w := range in.Writes {
		writes = append(writes, process.Write{Scope: w.Scope, Variables: w.Variables})
	}
	return writes
}

// isInResumedRun reports whether an instance is finishing the run that its resumption has continued, which comes before its backlog.
func (ft *Table) isInResumedRun(inst *process.Instance) bool {
	f := ft.loaded.Get(inst.Family())
	return f != nil && f.Run != nil && f.Resumed == inst.Key && !inst.Suspended()
}

// TakeEarlyWrite gives an early write its turn. i may be nil.
func (ft *Table) TakeEarlyWrite(i *instances.Instance, in *record.Input) {
	if i == nil || i.State != api.State_ACTIVE {
		return
	}
	early := ft.earlyWrites(i.Key)
	early.Queued = slices.DeleteFunc(early.Queued, func(q *record.QueuedWrite) bool { return q.Place.Serial == in.Serial && q.Version == in.WrittenAt })
	ft.saveEarlyWrites(i.Key, early)
	later := map[uint64]bool{}
	for _, queued := range early.Queued {
		ft.Meter.ChargeWork(len(queued.Values))
		for _, withValue := range queued.Values {
			later[withValue] = true
		}
	}
	isLater := func(scope uint64, name, value []byte) bool {
		_, withValue := hashesOf(scope, name, value)
		return later[withValue]
	}
	if step := ft.Runner.RestoreVariables(i.Instance, process.Cause{Time: ft.Meta.Now}, ft.writesOf(i.Instance, in), isLater); step != nil {
		ft.Instances.Record(i, step)
	}
}
