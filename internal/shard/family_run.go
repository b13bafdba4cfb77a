package shard

import (
	"bytes"
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// A run is all the work that one input leads to in a family.
//
// The invariant: its steps come in the same order however the commits divide it. A member goes on until its own work has
// ended. Then the run takes its next task: first the decisions and forms, then the rest of a signal's deliveries, and then the
// calls, results, throws and terminations between members, in the order in which they arose.
//
// A run is bounded by its work, and ends in incidents at that bound. So that an impatient input is taken within 5 s, the
// runs ahead of it also share one bound, and may not wait for long.
const (
	// maxWorkAhead is that shared bound. Beyond it, each run may still do leastRunWork, which is all that most need.
	maxWorkAhead, leastRunWork = process.MaxRunWork, process.StepWork
	// maxStall is how long after an impatient input's time a run may still be throttled, or wait for a binding.
	maxStall = 3 * second
)

// RunWork implements process.Host. It returns the work of the run that an instance's step belongs to.
func (ft *familyTable) RunWork(inst *process.Instance) int {
	ft.workGiven = 0
	if f := ft.loaded[inst.Family()]; f != nil {
		ft.workGiven = int(f.Work)
	}
	return ft.workGiven
}

func (f *family) mustStop() bool {
	return f.Work >= process.MaxRunWork || f.WorkAhead >= maxWorkAhead && f.Work >= leastRunWork
}

// noteStep is called after each step of an instance.
func (ft *familyTable) noteStep(i *instance) {
	if i.Pause() != nil {
		ft.notePause(i)
	}
	if f := ft.loaded[i.Family()]; f != nil && f.Run != nil {
		f.Work += int64(ft.runner.RunWork() - ft.workGiven)
	}
	ft.workGiven = 0
}

func (ft *familyTable) notePause(i *instance) {
	if i.Suspended() {
		ft.keepRunTime(i.Key, ft.cause)
		return
	}
	f := ft.running(i.Instance)
	if pause := i.Pause(); pause.DueAt > pause.OpenedAt && f.Run.Links >= throttledLinks {
		ft.holds.remove(f.Run.Holds)
		f.Run = causeOf(f.Run).released().record()
	}
	if !slices.Contains(f.Paused, i.Key) {
		f.Paused = append(f.Paused, i.Key)
		f.yields = true
	}
}

// running returns an instance's family, with a run. If it has none, the present cause begins one.
func (ft *familyTable) running(inst *process.Instance) *family {
	f := ft.change(inst)
	if f.Run == nil {
		f.Run = ft.cause.record()
		ft.holds.add(f.Run.Holds)
	}
	return f
}

// adoptWork makes a run of the work that an instance has left, if it is in none. So it is after a resumption, and
// for work that an earlier release began.
func (ft *familyTable) adoptWork(i *instance) {
	if !i.Running() || i.Suspended() {
		return
	}
	if f := ft.peek(i.Family()); f == nil || f.Run == nil {
		ft.causedBy(ft.unheld(), func() { ft.beginRunOf(i) })
	}
}

func (ft *familyTable) beginRunOf(i *instance) {
	if f := ft.running(i.Instance); i.Pause() != nil && !slices.Contains(f.Paused, i.Key) {
		f.Paused = append(f.Paused, i.Key)
	}
	ft.repeatLookUps(i)
}

// wakeRunOf wakes the family whose run waits for an instance that can no longer be loaded, if there is one.
func (ft *familyTable) wakeRunOf(instance uint64) {
	var found uint64
	ft.rows.Scan(rows.In(tableFamily), rows.In(tableFamily).End(), func(key, value []byte) bool {
		if slices.Contains(rows.Parse[record.Family](value).Paused, instance) {
			found = keys.FromAge(key[1:])
		}
		return found == 0
	})
	ft.wake(found)
}

func (ft *familyTable) endRunIfDone(f *family) {
	if f.Run != nil && len(f.Paused) == 0 && len(f.tasks) == 0 && f.StoredTasks == 0 {
		ft.holds.remove(f.Run.Holds)
		f.Run = nil
		f.Work = 0
		f.Turn = 0
	}
}

// addTask adds a task to the run of an instance's family. order ranks those that one member's work gives rise to.
func (ft *familyTable) addTask(inst *process.Instance, order uint64, task *record.Input) {
	f := ft.running(inst)
	f.yields = f.yields || ft.postponing
	turn := f.Turn + 1
	if task.Envelope.GetDecide() != nil || task.Signal != nil {
		turn = 0
	}
	f.tasks = append(f.tasks, queued{task, lane(f.key, laneTasks).Number(turn).Number(order).Number(ft.nextSerial())})
}

// fewTasks is how many tasks are searched in memory.
const fewTasks = 16

// firstTask returns the run's next task, which must exist, and a function that removes it.
func (ft *familyTable) firstTask(f *family) (_ *record.Input, remove func()) {
	if f.StoredTasks > 0 || len(f.tasks) > fewTasks {
		ft.storeTasks(f)
		first := ft.firstIn(lane(f.key, laneTasks))
		return first.Input, func() {
			ft.rows.Delete(first.key)
			f.StoredTasks--
		}
	}
	slices.SortFunc(f.tasks, func(a, b queued) int { return bytes.Compare(a.key, b.key) })
	return f.tasks[0].Input, func() { f.tasks = f.tasks[1:] }
}

func (ft *familyTable) storeTasks(f *family) {
	for _, task := range f.tasks {
		ft.rows.Insert(task.key, ft.encode(task))
		f.StoredTasks++
	}
	f.tasks = nil
}

// continueRun is proceed for a family with a run.
func (ft *familyTable) continueRun(f *family) (proceeded bool) {
	ft.causedBy(causeOf(f.Run), func() {
		switch {
		case len(f.Paused) > 0:
			proceeded = ft.continueMember(f)
		case len(f.tasks) > 0 || f.StoredTasks > 0:
			proceeded = ft.takeTask(f)
		default:
			proceeded = true
		}
	})
	return proceeded
}

func (ft *familyTable) continueMember(f *family) bool {
	i := ft.instances.get(f.Paused[0])
	if i == nil || i.Pause() == nil {
		f.Paused = f.Paused[1:]
		return true
	}
	if pause := i.Pause(); pause.DueAt > max(pause.OpenedAt, ft.meta.Passed) && !ft.endsStall(f) {
		return false
	}
	f.Paused = f.Paused[1:]
	ft.instances.record(i, ft.runner.Continue(i.Instance, process.Cause{Time: ft.meta.Now}))
	return true
}

func (ft *familyTable) takeTask(f *family) bool {
	task, remove := ft.firstTask(f)
	if binding := task.Envelope.GetBinding(); binding != nil {
		i, w := ft.waitOf(task.Envelope)
		if w == nil {
			remove()
			return true
		}
		var known bool
		task.Resource, known = ft.bindings.resolve(f.key, binding)
		if !known && !ft.endsStall(f) {
			return false
		}
		if f.mustStop() {
			remove()
			ft.instances.record(i, ft.runner.StopWait(i.Instance, process.Cause{Time: ft.meta.Now}, w.ID))
			return true
		}
	}
	remove()
	if task.Signal == nil { // Without a pause, the rest of a signal's deliveries would have been no task.
		f.Turn++
	}
	task.At = f.Run.From
	ft.taker.TakeOrPark(task)
	return true
}

// endsStall reports whether a run that would have to wait is to be stopped instead.
func (ft *familyTable) endsStall(f *family) bool {
	if f.Impatient > 0 {
		first := ft.firstIn(lane(f.key, laneImpatient))
		if ft.giveUpAt(f, max(first.At+maxStall, f.endOfPatience(first))) {
			f.Work = max(f.Work, process.MaxRunWork)
		}
	}
	return f.mustStop()
}

// RunIsTooLong implements process.Host.
func (ft *familyTable) RunIsTooLong(inst *process.Instance) bool {
	f := ft.loaded[inst.Family()]
	return f != nil && f.mustStop()
}
