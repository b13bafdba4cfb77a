package calltrees

import (
	"bytes"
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

// This file is frozen. Up to cluster version 3 a suspended instance took no input, and kept a backlog.
//
// The upgrade of its call tree thaws it. It stays suspended, finishes its run, and takes its backlog in order, each
// input under its own causal context. The variables of its repairs are set again at their places.

// isFrozen reports whether an earlier version has suspended an instance, and it has yet to be thawed.
func (ft *Table) isFrozen(inst *process.Instance) bool {
	return inst.ShownState() == api.State_SUSPENDED && !ft.IsSuspended(inst.Key)
}

// thaw lets a frozen instance finish its run, and then take its backlog. times are those of its arrivals.
func (ft *Table) thaw(i *instances.Instance, times []int64) {
	ft.NoteSuspension(i.Instance)
	ft.Taker.ThawWaits(i)
	if i.Running() {
		ft.Rows.Delete(upgradeKey(i.Key, upgradeCursor))
		ft.keepComputedLater(i)
	}
	b := ft.Backlog(i.Key)
	if i.Running() {
		ft.CausedBy(ft.causalOfUnfinished(i, b, times), func() { ft.beginRunOf(i) })
		f := ft.change(i.Instance)
		f.Work += b.Work
		f.RunBlock = 0
	}
	if b.Bytes > 0 {
		ft.openBacklog(i.Instance)
	}
	ft.change(i.Instance).ResumedAt = ft.Meta.Now
	b.Run = nil
	b.Work = 0
	ft.saveBacklog(i.Key, b)
}

// lacksTimes reports whether causalOfUnfinished needs times that a snapshot has lost.
func (ft *Table) lacksTimes(i *instances.Instance) bool {
	return i.Head.Snapshot != 0 && slices.Contains(i.TimesOfArrivals(), 0) && ft.Backlog(i.Key).Run == nil
}

// causalOfUnfinished returns the causal context of the work that a thaw lets go on. Cluster version 1 kept none. That
// run counts from its pause, and each of its tokens from the event that has moved it.
func (ft *Table) causalOfUnfinished(i *instances.Instance, b *record.Backlog, times []int64) state.CausalContext {
	if b.Run != nil {
		return state.CausalContextOf(b.Run)
	}
	c := ft.WithoutBarrier()
	last := min(c.From, ft.Instances.TimeOfEvent(i.Key, i.Version)+1)
	c.From = last
	if i.Pause() != nil {
		c.From = min(last, i.Pause().OpenedAt)
	}
	var tokenContexts []process.TokenContext
	for _, at := range times {
		tokenContexts = append(tokenContexts, ft.tokenContextOf(state.CausalContext{From: cmp.Or(at, last)}))
	}
	ft.SaveContexts(i.Instance, tokenContexts)
	return state.CausalContextOf(c.Record())
}

// ContextOfEvent implements process.Host.
func (ft *Table) ContextOfEvent(inst *process.Instance, version uint64) process.TokenContext {
	return ft.beyondStep(ft.Causal.After(state.CausalContext{From: ft.Instances.TimeOfEvent(inst.Key, version)}, 0))
}

// isOld reports whether an input came before its call tree's thaw. It waits for the unconfirmed waits of all items.
func (f *callTree) isOld(in *record.Input) bool { return in.At <= f.ResumedAt }

// IsOutOfOrderWrite reports whether an input, which may be nil, is the turn of a repair's write, of its event or of its token.
func IsOutOfOrderWrite(in *record.Input) bool {
	return in.GetKeepsComputed() || len(in.GetWrites()) > 0 || in.GetWritten() != nil || in.GetEvent() != nil || in.GetRetries() != nil || in.GetToken() != nil
}

// writesOf returns nil unless an input is an out-of-order write, or a write that cluster version 2 has queued.
func (ft *Table) writesOf(inst *process.Instance, in *record.Input) []process.Write {
	if in.Journalled {
		return ft.Runner.WritesOf(inst, in.Request.GetRequest().GetSetVariables())
	}
	writes := ft.Runner.WritesOf(inst, in.Written)
	for _, w := range in.Writes {
		writes = append(writes, process.Write{Scope: w.Scope, Variables: w.Variables})
	}
	return writes
}

// TakeOutOfOrderWrite gives such an input its turn. i may be nil. The rows that indexed it go with the journal.
func (ft *Table) TakeOutOfOrderWrite(i *instances.Instance, in *record.Input) {
	if i == nil || i.State != api.State_ACTIVE {
		return
	}
	var step []byte
	switch c := (process.Cause{Time: ft.Meta.Now}); {
	case in.KeepsComputed:
		ft.keepComputed(i)
	case in.Retries != nil:
		step = ft.Runner.RestoreRetries(i.Instance, c, in.Retries, in.WrittenAt)
	case in.Token == nil:
		met := rows.Load[record.MetConditions](ft.Rows, rows.Aux(i.Key, rows.AuxOutOfOrderWrites).Kind('m').Number(in.Serial).Number(in.WrittenAt))
		step = ft.Runner.RepeatWrites(i.Instance, c, ft.writesOf(i.Instance, in), ft.takeChecks(i.Instance, in), met.GetWaits())
	case slices.Equal(ft.Rows.Get(rows.Aux(i.Key, rows.AuxTokenTurn).Number(in.Token.Id)), rows.NumberValue(in.Serial)):
		step = ft.Runner.TakeTurn(i.Instance, c, in.Token.Id, in.Token.Move)
	}
	if step != nil {
		ft.Instances.Record(i, step)
	}
}

// A repair's write came before the unfinished run, which may compute on from it. What that run leaves in such a variable
// therefore stands in for the last write of it in the backlog. A backlog can have any length, so these go through it in pieces.

// thawBytes is how much of a backlog one piece reads.
const thawBytes = 1 << 20

// listOutOfOrderWrites notes, for each variable that some of the backlog writes, its value and its last write. It reports whether it is done.
func (ft *Table) listOutOfOrderWrites(i *instances.Instance) (isDone bool) {
	cursor := upgradeKey(i.Key, upgradeCursor)
	from := rows.Key(bytes.Clone(ft.Rows.Get(cursor)))
	if from == nil {
		ft.keepOldModifications(i)
		from = backlogOf(i.Instance)
	}
	if !i.Running() {
		return true
	}
	for size := 0; size < thawBytes && !isDone; {
		next := ft.Rows.FirstKeys(from, backlogOf(i.Instance).End(), 1)
		isDone = len(next) == 0
		for _, key := range next {
			in := rows.Load[record.Input](ft.Rows, key)
			size += len(key) + in.SizeVT() + ft.listWritesOf(i, key, in)
			from = rows.After(key)
		}
	}
	ft.Rows.Put(cursor, from)
	return isDone
}

// listWritesOf returns the size of the values that it has read.
func (ft *Table) listWritesOf(i *instances.Instance, key rows.Key, in *record.Input) (size int) {
	for _, w := range in.Writes {
		for name := range variables.All(w.Variables) {
			value := i.ValueIn(w.Scope, name)
			size += len(value)
			ft.Rows.Put(upgradeKey(i.Key, upgradeWrite).Number(w.Scope).Text(string(name)), append(rows.NumberValue(xxhash.Sum64(value)), key...))
		}
	}
	return size
}

// keepComputedLater gives keepComputed a turn ahead of all the backlog, if it has anything to do.
func (ft *Table) keepComputedLater(i *instances.Instance) {
	const beforeAll = 1
	if ft.Rows.Any(upgradeKey(i.Key, upgradeWrite)) {
		ft.Collect(i.Instance, &record.Input{At: beforeAll, Causal: ft.WithoutBarrier().Record(), KeepsComputed: true})
	}
}

// keepComputed changes the last writes of some of the listed variables, if their values have changed since the thaw.
func (ft *Table) keepComputed(i *instances.Instance) {
	all := upgradeKey(i.Key, upgradeWrite)
	size := 0
	for _, key := range ft.Rows.FirstKeys(all, all.End(), state.RowsPerItem) {
		if size >= thawBytes {
			break
		}
		listed := bytes.Clone(ft.Rows.Get(key))
		ft.Rows.Delete(key)
		scope := rows.Number(key[len(all):])
		name := []byte(rows.TextAt(key, len(all)+8))
		now := i.ValueIn(scope, name)
		if now == nil || xxhash.Sum64(now) == rows.Number(listed) {
			continue
		}
		in := rows.Load[record.Input](ft.Rows, listed[8:])
		before := in.SizeVT()
		in.Writes = append(in.Writes, &record.ScopeWrite{Scope: scope, Variables: variables.Append(nil, name, now)})
		ft.Rows.Put(listed[8:], ft.Encode(in))
		ft.resizeBacklog(in, in.SizeVT()-before)
		size += in.SizeVT()
	}
	ft.keepComputedLater(i)
}

// takeChecks removes the conditional events at the place of an input from the backlog, and returns their waits.
func (ft *Table) takeChecks(inst *process.Instance, first *record.Input) (waits []uint64) {
	const rankOfEvents, most = 1, 1024
	if first.Event != nil {
		waits = append(waits, first.Event.Wait)
	}
	events := backlogOf(inst).Time(first.At).Number(first.Serial).Kind(rankOfEvents)
	for _, key := range ft.Rows.FirstKeys(events, events.End(), most) {
		in := rows.Load[record.Input](ft.Rows, key)
		ft.Rows.Delete(key)
		ft.resizeBacklog(in, -in.SizeVT())
		waits = append(waits, in.Event.Wait)
	}
	return waits
}
