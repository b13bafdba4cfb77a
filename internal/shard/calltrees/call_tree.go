// Package calltrees decides when an instance takes an input, and carries on the run that the input leads to.
package calltrees

import (
	"cmp"

	"github.com/millrace-io/millrace/internal/platform/reuse"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/outbox"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// Table decides when an instance takes an input. It owns rows.TableCallTree, rows.TableInput and rows.TableUnconfirmed.
//
// The problem: the work that one input leads to can take several commits, pass through several instances, and open waits
// that other shards owe a message. An input that came in between would make the outcome depend on the load.
//
// The invariant: a call tree takes one input at a time, in order of time, and only at rest. A call tree is an instance
// and the children in its slot. With the children that are spread to other slots, it is called a call hierarchy. A call
// tree is at rest when its run has ended, and the other shards have answered for its new waits.
//
// The steps:
//
//  1. Every input goes through submit. A call tree at rest has no row, and takes the input at once.
//  2. Otherwise the input joins the queue (queue.go).
//  3. What the input's step leaves undone is the rest of its run (run.go).
//  4. A new wait is unconfirmed until it is known to have missed nothing (unconfirmed_waits.go).
//  5. A command that changes a call tree advances it for a while. If more is left, a row in the table of timers wakes
//     it.
type Table struct {
	*state.State
	Instances *instances.Table
	Barriers  *outbox.ReplyBarriers
	Bindings  *Bindings
	Taker     Taker
	Alarms    Alarms
	Timers    Timers

	// loaded has the call trees that the running command has used. They are written when it ends.
	loaded reuse.Table[callTree]
	// atRest is the last that it has found without a row.
	atRest uint64
	// due has those that have changed since they were last advanced.
	due []*callTree
	// workGiven is what RunWork last returned.
	workGiven int
	// taking is the queued input whose turn it is, or nil.
	taking *record.Input
	// threw says that the running step has thrown a signal.
	threw bool
	// These are the memory of unconfirmed waits.
	waits reuse.Values[record.Unconfirmed]
	key   rows.Key
}

// A Taker passes the inputs whose turn has come to the parts that they concern.
type Taker interface {
	// Take has an instance, which may be nil, take an input now. An input whose wait has gone lapses.
	Take(*instances.Instance, *record.Input) state.Result
	// TakeQueued is Take for what has waited for its turn.
	TakeQueued(*record.Input)
	// ThawWaits is told of an instance that an earlier version has suspended; see thaw.go.
	ThawWaits(*instances.Instance)
	// Decline answers a delivery attempt that has been taken out of the queue before its turn.
	Decline(*record.Input)
	// IsVoid reports whether the turn of a batch operation would change nothing if it were taken now.
	IsVoid(*record.Input) bool
}

// Alarms keeps the rows that wake call trees, in the table of timers.
type Alarms interface {
	// SetAlarm replaces the row with some key, if any, and returns the key of the new one, if any.
	SetAlarm(old []byte, a Alarm) []byte
}

// An Alarm says when a call tree is to have its next turn. The zero value says never.
type Alarm struct {
	CallTree, Definition uint64
	At                   int64
	// Urgent has it wait among the timers, and not among the pauses. KeepsPosition lets an earlier alarm there stand.
	Urgent, KeepsPosition bool
}

// A call tree is the decoded row of one.
type callTree struct {
	record.CallTree
	key uint64
	// tasks has the run's tasks that have no rows yet.
	tasks []queued

	stored, changed, due bool
	// yields says that the call tree is to do nothing more in this command, and behind that it has stopped with work
	// left.
	yields, behind bool
	// retryAt is when something that it waits for is given up, or zero.
	retryAt int64
	// These are the memory of OnlyWaitKey and OnlyWait.
	keyRoom  [32]byte
	waitRoom [40]byte
}

// Admits reports whether an instance can take an input at once. It completes the input's address and time.
func (ft *Table) Admits(i *instances.Instance, in *record.Input) bool {
	in.Instance = i.Key
	in.Block = ft.Meta.Block
	in.At = cmp.Or(in.At, ft.Meta.Now)
	in.QueuedAt = cmp.Or(in.QueuedAt, ft.Meta.Now)
	if in.Path == nil && i.Caller.Path != "" {
		in.Path = []byte(i.Caller.Path)
	}
	if i.State != api.State_ACTIVE {
		return true // The input can only lapse.
	}
	ft.UpgradeIfOld(i)
	ft.AdoptWork(i)
	f := ft.peek(i.CallTree())
	if f != nil && (f.Run != nil || f.hasQueue() || ft.blocker(f, in) != nil) {
		return false
	}
	if in.Signal == nil {
		return true
	}
	timers, isSure := ft.timersBefore(i, in, ft.Causal.From)
	return isSure && len(timers) == 0
}

// HasPreempting reports whether the queue of an instance's call tree has a timer, a cancellation or a termination.
func (ft *Table) HasPreempting(inst *process.Instance) bool {
	f := ft.peek(inst.CallTree())
	return f != nil && f.Preempting > 0
}

// IsAtWork reports whether an instance's call tree is in the middle of a run, or of its upgrade.
func (ft *Table) IsAtWork(inst *process.Instance) bool {
	f := ft.peek(inst.CallTree())
	return f != nil && (f.Run != nil || len(f.Upgrading) > 0)
}

// IsBlocked reports whether an unconfirmed wait keeps an input from its turn.
func (ft *Table) IsBlocked(i *instances.Instance, in *record.Input) bool {
	f := ft.peek(i.CallTree())
	return f != nil && ft.blocker(f, in) != nil
}

// Submit has an instance take an input under the current causal context, now or in its turn. The result is that of a
// request.
func (ft *Table) Submit(i *instances.Instance, in *record.Input) (_ state.Result, isQueued bool) {
	if ft.Admits(i, in) {
		return ft.Taker.Take(i, in), false
	}
	ft.Enqueue(i.Instance, in)
	return state.Result{}, true
}

// wake lets a call tree go on in this command, if it has a row.
func (ft *Table) wake(key uint64) {
	if f := ft.peek(key); f != nil {
		ft.touch(f)
	}
}

func CallTreeKey(key uint64) rows.Key { return rows.In(rows.TableCallTree).Key(key) }

// peek returns a call tree for reading, or nil if it is at rest with nothing to remember.
func (ft *Table) peek(key uint64) *callTree {
	if f := ft.loaded.Get(key); f != nil {
		return f
	}
	if key == ft.atRest {
		return nil
	}
	row := ft.Rows.Get(CallTreeKey(key))
	if row == nil {
		ft.atRest = key
		return nil
	}
	f := ft.add(key)
	f.stored = true
	rows.Decode(row, f)
	return f
}

func (ft *Table) add(key uint64) *callTree {
	f := ft.loaded.Add(key)
	f.key = key
	f.dropOnlyWait()
	return f
}

// change returns an instance's call tree for a change.
func (ft *Table) change(inst *process.Instance) *callTree {
	f := ft.peek(inst.CallTree())
	if f == nil {
		f = ft.add(inst.CallTree())
		f.Definition = inst.FirstDefinition()
	}
	ft.touch(f)
	return f
}

func (ft *Table) touch(f *callTree) {
	f.changed = true
	if !f.due {
		f.due = true
		ft.due = append(ft.due, f)
	}
}

// Yield leaves the work of an instance's call tree to a later command.
func (ft *Table) Yield(inst *process.Instance) { ft.change(inst).yields = true }

// HasDue reports whether AdvanceDue has anything to do.
func (ft *Table) HasDue() bool { return len(ft.due) > 0 }

// AdvanceDue gives each call tree that has changed a short turn, while the slice that began at some work lasts.
func (ft *Table) AdvanceDue(since int) {
	for next := 0; next < len(ft.due); next++ {
		f := ft.due[next]
		if f.yields || ft.SliceSpent(since) {
			f.behind = true
		} else {
			ft.advance(f, process.StepWork)
		}
		f.due = false
	}
	clear(ft.due)
	ft.due = ft.due[:0]
}

// advance lets a call tree go on until it has to wait, or has done some amount of work. It releases the cache of
// instances.
func (ft *Table) advance(f *callTree, work int) {
	began := ft.Meter.Reading().Work
	f.behind = false
	f.retryAt = 0
	ft.upgradeCallTreeIfOld(f)
	ft.dismissVoidTurns(f)
	for now := began; ; {
		preempting := f.Preempting
		counted := f.Work
		if !ft.proceed(f) {
			break
		}
		if f.Preempting < preempting {
			ft.dismissVoidTurns(f)
		}
		ft.Instances.Release()
		ft.endRunIfDone(f)
		before := now
		now = ft.Meter.Reading().Work
		f.WorkAhead += int64(now - before)
		if f.Preempting == 0 {
			f.WorkAhead = 0
		}
		if f.Run != nil && f.WorkAhead >= maxWorkAhead { // A run's own count leaves out copies, which take time all the same.
			f.Work = max(f.Work, counted+int64(now-before)/2)
		}
		if now-began >= work || ft.Meter.Exhausted() {
			f.behind = true
			break
		}
	}
	f.yields = f.behind
}

// proceed does a call tree's next piece of work, and reports false if there is none that it can do now.
func (ft *Table) proceed(f *callTree) bool {
	if len(f.Upgrading) > 0 {
		ft.CausedBy(ft.WithoutBarrier(), func() { ft.upgradeNext(f) })
		return true
	}
	if f.Run != nil {
		return ft.continueRun(f)
	}
	return f.hasQueue() && ft.serveQueue(f)
}

// A call tree with a preempting input gets an urgentTurn. All the work that can be ahead of that input then takes few
// commits.
const LongestTurn, urgentTurn = process.BatchWork, 2 * process.BatchWork

// TakeTurn advances the call tree of a row that is due in the table of timers: its alarm, or a member's pause.
func (ft *Table) TakeTurn(key uint64, work int) {
	f := ft.peek(key)
	ft.touch(f)
	f.Alarm = ft.Alarms.SetAlarm(f.Alarm, Alarm{})
	if f.Preempting > 0 {
		work = urgentTurn
	}
	ft.advance(f, work)
}

// giveUpAt reports whether a time has come. If not, the call tree is woken then.
func (ft *Table) giveUpAt(f *callTree, t int64) bool {
	if t > ft.Meta.Passed && (f.retryAt == 0 || t < f.retryAt) {
		f.retryAt = t
	}
	return t <= ft.Meta.Passed
}

func (ft *Table) nextAlarm(f *callTree) Alarm {
	if f.Run == nil && !f.hasQueue() || f.Preempting == 0 && len(f.Paused) > 0 && len(f.Upgrading) == 0 { // A pause has a row of its own.
		return Alarm{}
	}
	a := Alarm{CallTree: f.key, Definition: f.Definition, At: f.retryAt, Urgent: f.Preempting > 0, KeepsPosition: f.behind}
	if f.behind {
		a.At = ft.Meta.Now
	}
	return a
}

// Save ends a command by writing the call trees that it has changed.
func (ft *Table) Save() {
	for _, f := range ft.loaded.All {
		if !f.changed {
			continue
		}
		ft.storeTasks(f)
		f.Alarm = ft.Alarms.SetAlarm(f.Alarm, ft.nextAlarm(f))
		switch needed := f.Run != nil || f.hasQueue() || f.Unconfirmed > 0; {
		case needed && f.stored:
			ft.Rows.Put(CallTreeKey(f.key), ft.Encode(f))
		case needed:
			ft.Rows.Insert(CallTreeKey(f.key), ft.Encode(f))
		case f.stored:
			ft.Rows.Delete(CallTreeKey(f.key))
		}
	}
	ft.loaded.Clear()
	ft.atRest = 0
}
