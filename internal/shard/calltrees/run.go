package calltrees

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// A run is all the work that one input leads to in a call tree.
//
// The invariant: its steps come in the same order however the commits divide it. A member goes on until its own work has
// ended. Then the run takes its next task: first the decisions and forms, then the rest of a signal's deliveries, and then the
// calls, results, throws and terminations between members, in the order in which they arose.
//
// A run is bounded by its work, and ends in incidents at that bound. So that a preempting input is taken within 5 s,
// the runs ahead of it also share one bound, and may not wait for long.
const (
	// maxWorkAhead is that shared bound. Beyond it, each run may still do leastRunWork, which is all that most need.
	maxWorkAhead, leastRunWork = process.MaxRunWork, process.StepWork
	// maxStall is how long after a preempting input's time a run may still be throttled, or wait for a binding.
	maxStall = 3 * state.Second
	// An outage may have taken that time. So the runs must also have stalled for leastStall while the shard was at work.
	// They look at the time every stallCheck, and a longer gap counts for no more than that.
	leastStall = 3 * stallCheck
	stallCheck = state.Second / 2
)

// RunWork implements process.Host. It returns the work of the run that an instance's step belongs to.
func (ft *Table) RunWork(inst *process.Instance) int {
	ft.workGiven = 0
	if f := ft.loaded.Get(inst.CallTree()); f != nil {
		ft.workGiven = int(f.Work)
	}
	return ft.workGiven
}

// RenewRunWork is called as a resumption releases a token. Each would have had a run of its own, so many that were
// held together must not bring one run to its bound. Ahead of a preempting input they share one, like all runs.
func (ft *Table) RenewRunWork(inst *process.Instance) {
	if f := ft.Running(inst); f.Preempting == 0 {
		f.Work = 0
	}
}

func (f *callTree) mustStop() bool {
	return f.Work >= process.MaxRunWork || f.WorkAhead >= maxWorkAhead && f.Work >= leastRunWork
}

// NoteStep is called after each step of an instance.
func (ft *Table) NoteStep(i *instances.Instance) {
	if i.Pause() != nil {
		ft.notePause(i)
	}
	if f := ft.loaded.Get(i.CallTree()); f != nil && f.Run != nil {
		f.Work += int64(ft.Runner.RunWork() - ft.workGiven)
	}
	ft.workGiven = 0
}

func (ft *Table) notePause(i *instances.Instance) {
	f := ft.Running(i.Instance)
	if pause := i.Pause(); pause.DueAt > pause.OpenedAt && f.Run.Links >= state.ThrottledLinks {
		ft.Barriers.Remove(f.Run.Barriers)
		f.Run = state.CausalContextOf(f.Run).Released().Record()
	}
	if !slices.Contains(f.Paused, i.Key) {
		f.Paused = append(f.Paused, i.Key)
		f.yields = true
	}
}

// NoteThrow is told of each signal that a step throws. The rest of the run is late, so the waits that it opens collect that signal.
func (ft *Table) NoteThrow(inst *process.Instance, name string) {
	ft.threw = true
	f := ft.Running(inst)
	if !f.Run.Late || f.LateFor != 0 {
		f.LateFor = uint64(state.NameSet(f.LateFor).With(name))
	}
	f.Run.Late = true
}

// isLateForOthers reports whether a reply waits for the present run, which is late only for the sake of other signals than one.
// A wait for that one is owed nothing yet, so it must not keep a deadline waiting.
func (ft *Table) isLateForOthers(inst *process.Instance, name string) bool {
	f := ft.peek(inst.CallTree())
	return f != nil && f.LateFor != 0 && len(ft.Causal.Barriers) > 0 && uint64(state.NameSet(f.LateFor).With(name)) != f.LateFor
}

// Running returns an instance's call tree, with a run. If it has none, the current causal context begins one.
func (ft *Table) Running(inst *process.Instance) *callTree {
	f := ft.change(inst)
	if f.Run == nil {
		f.Run = ft.Causal.Record()
		f.RunBlock = ft.Meta.Block
		if ft.taking != nil {
			f.RunBlock = ft.taking.Block
		}
		ft.Barriers.Add(f.Run.Barriers)
	}
	return f
}

// AdoptWork makes a run of the work that an instance has left, if it is in none, because an earlier release began it.
// That of a frozen instance waits for its thaw.
func (ft *Table) AdoptWork(i *instances.Instance) {
	if !i.Running() || ft.isFrozen(i.Instance) {
		return
	}
	if f := ft.peek(i.CallTree()); f == nil || f.Run == nil {
		ft.CausedBy(ft.WithoutBarrier(), func() { ft.beginRunOf(i) })
	}
}

func (ft *Table) beginRunOf(i *instances.Instance) {
	if f := ft.Running(i.Instance); i.Pause() != nil && !slices.Contains(f.Paused, i.Key) {
		f.Paused = append(f.Paused, i.Key)
	}
	ft.repeatLookUps(i)
}

// WakeRunOf wakes the call tree whose run waits for an instance that can no longer be loaded, if there is one.
func (ft *Table) WakeRunOf(instance uint64) {
	var found uint64
	ft.Rows.Scan(rows.In(rows.TableCallTree), rows.In(rows.TableCallTree).End(), func(key, value []byte) bool {
		if slices.Contains(rows.Parse[record.CallTree](value).Paused, instance) {
			found = keys.FromAge(key[1:])
		}
		return found == 0
	})
	ft.wake(found)
}

func (ft *Table) endRunIfDone(f *callTree) {
	if f.Run != nil && len(f.Paused) == 0 && len(f.tasks) == 0 && f.StoredTasks == 0 && !f.Unjudged {
		ft.Barriers.Remove(f.Run.Barriers)
		f.Run = nil
		f.LateFor = 0
		f.RunBlock = 0
		f.Work = 0
		f.Turn = 0
	}
}

// AddTask adds a task to the run of an instance's call tree. order ranks those that one member's work gives rise to.
func (ft *Table) AddTask(inst *process.Instance, order uint64, task *record.Input) {
	f := ft.Running(inst)
	f.yields = f.yields || ft.Postponing
	if ft.Causal.AddsTo(state.CausalContextOf(f.Run)) {
		task.TokenContext = []byte(ft.tokenContextOf(ft.Causal))
	}
	turn := f.Turn + 1
	if task.Envelope.GetDecide() != nil || task.Signal != nil {
		turn = 0
	}
	f.tasks = append(f.tasks, queued{task, lane(f.key, laneTasks).Number(turn).Number(order).Number(ft.NextSerial())})
}

// fewTasks is how many tasks are searched in memory.
const fewTasks = 16

// firstTask returns the run's next task, which must exist, and a function that removes it.
func (ft *Table) firstTask(f *callTree) (_ *record.Input, remove func()) {
	if f.StoredTasks > 0 || len(f.tasks) > fewTasks {
		ft.storeTasks(f)
		first := ft.firstIn(lane(f.key, laneTasks))
		return first.Input, func() {
			ft.Rows.Delete(first.key)
			f.StoredTasks--
		}
	}
	slices.SortFunc(f.tasks, func(a, b queued) int { return bytes.Compare(a.key, b.key) })
	return f.tasks[0].Input, func() { f.tasks = f.tasks[1:] }
}

func (ft *Table) storeTasks(f *callTree) {
	for _, task := range f.tasks {
		ft.Rows.Insert(task.key, ft.Encode(task))
		f.StoredTasks++
	}
	f.tasks = nil
}

// continueRun is proceed for a call tree with a run.
func (ft *Table) continueRun(f *callTree) (proceeded bool) {
	ft.CausedBy(state.CausalContextOf(f.Run), func() {
		switch {
		case len(f.Paused) > 0:
			proceeded = ft.continueMember(f)
		case len(f.tasks) > 0 || f.StoredTasks > 0:
			proceeded = ft.takeTask(f)
		case f.Unjudged:
			ft.judgeNext(f)
			proceeded = true
		default:
			proceeded = true
		}
	})
	return proceeded
}

func (ft *Table) continueMember(f *callTree) bool {
	i := ft.Instances.Get(f.Paused[0])
	if i == nil || i.Pause() == nil {
		f.Paused = f.Paused[1:]
		return true
	}
	pause := i.Pause()
	wasThrottled := pause.DueAt > pause.OpenedAt
	if wasThrottled && pause.DueAt > ft.Meta.Passed && !ft.endsStall(f) {
		return false
	}
	f.Paused = f.Paused[1:]
	ft.threw = false
	step := ft.Runner.Continue(i.Instance, process.Cause{Time: ft.Meta.Now})
	if wasThrottled && ft.threw && len(f.Run.Barriers) > 0 {
		f.Run.Links++ // The throw had to wait for earlier ones, so a loop of throws is a chain.
	}
	ft.Instances.Record(i, step)
	return true
}

func (ft *Table) takeTask(f *callTree) bool {
	task, remove := ft.firstTask(f)
	if binding := task.Envelope.GetBinding(); binding != nil || task.Envelope.GetDecide() != nil {
		i, w := ft.waitOf(task.Envelope)
		if w == nil {
			remove()
			return true
		}
		known := true
		if binding != nil {
			task.Resource, known = ft.Bindings.resolve(f.key, binding)
		}
		if !known && !f.mustStop() && !ft.hasStalled(f) {
			return false
		}
		if !known || f.mustStop() && !w.IsDecided() {
			remove()
			ft.stopLookUp(f, i, w)
			return true
		}
	}
	remove()
	if task.Signal == nil { // Without a pause, the rest of a signal's deliveries would have been no task.
		f.Turn++
	}
	ft.Causal = ft.CausalWith(process.TokenContext(task.TokenContext))
	task.At = ft.Causal.From
	task.Serial = ft.Causal.Serial
	task.Block = cmp.Or(task.Block, f.RunBlock)
	ft.Taker.TakeQueued(task)
	return true
}

// stopLookUp gives a wait the incident of a run that is too long. If the wait is only in the way of the
// inputs that are queued, the call tree resolves that incident itself, behind them.
func (ft *Table) stopLookUp(f *callTree, i *instances.Instance, w *process.Wait) {
	retries := !f.mustStop()
	step, incident := ft.Runner.StopWait(i.Instance, process.Cause{Time: ft.Meta.Now}, w.ID, retries)
	ft.Instances.Record(i, step)
	if retries {
		ft.Enqueue(i.Instance, &record.Input{Instance: i.Key, Retry: incident, At: ft.Meta.Now, Block: ft.Meta.Block, Path: []byte(i.Caller.Path)})
	}
}

// RetryLookUp takes the input that stopLookUp has queued. i may be nil.
func (ft *Table) RetryLookUp(i *instances.Instance, incident uint64) {
	if i == nil {
		return
	}
	if step, refusal := ft.Runner.ResolveIncident(i.Instance, process.Cause{Time: ft.Meta.Now}, &api.ResolveIncident{IncidentKey: incident}); refusal == nil {
		ft.Instances.Record(i, step)
	}
}

// endsStall reports whether a throttled run is to be stopped instead of waiting.
func (ft *Table) endsStall(f *callTree) bool {
	if ft.hasStalled(f) {
		f.Work = max(f.Work, process.MaxRunWork)
	}
	return f.mustStop()
}

// hasStalled reports whether a preempting input can wait no longer for a run that would have to wait itself.
func (ft *Table) hasStalled(f *callTree) bool {
	if f.Preempting == 0 {
		return false
	}
	now := ft.Meta.Passed
	f.Stalled += min(now-cmp.Or(f.StalledAt, now), stallCheck)
	f.StalledAt = now
	if f.Stalled < leastStall {
		ft.giveUpAt(f, now+stallCheck)
		return false
	}
	return ft.giveUpAt(f, ft.firstIn(lane(f.key, lanePreempting)).At+maxStall)
}

// RunIsTooLong implements process.Host.
func (ft *Table) RunIsTooLong(inst *process.Instance) bool {
	f := ft.loaded.Get(inst.CallTree())
	return f != nil && f.mustStop()
}
