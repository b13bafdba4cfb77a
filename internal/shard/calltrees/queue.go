package calltrees

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// A call tree's queue has several lanes, each in order of time. It takes the earliest of their first inputs, unless an
// unconfirmed wait blocks that. Three things keep a blocked input from holding up too much:
//
//   - A delivery attempt passes it if it is waiting for a message, since the attempt may be what that message is
//     waiting for.
//   - A preempting input passes it if it waits for a silent shard (preemption.go), with the acknowledged inputs that
//     came before.
//   - An input to one item of a multi-instance steps aside until its wait is answered, so the other items go on.

// The lanes of rows.TableInput, with the rest of each key.
const (
	laneOrdinary   = 'p' // time, serial
	lanePreempting = 'i' // time, serial
	laneAttempts   = 'o' // time, message, instance, serial
	laneAside      = 'a' // the instance and the wait that it waits for, time, serial
	laneBacklog    = 'b' // instance, time, serial; see backlog.go
	laneTasks      = 't' // turn, order, serial; see run.go

	laneAt = 9
)

const (
	// attemptTimeout is how long a delivery attempt waits for an older message. Its correlation buffer makes no other
	// attempt meanwhile, and two call trees could each wait for the correlation buffer that the other keeps busy.
	attemptTimeout = state.Second / 2
	// A queue with so many inputs or bytes takes no more requests.
	MaxQueued, maxQueuedBytes = 1024, 16 << 20
)

// queued is an input and the key of its row.
type queued struct {
	*record.Input
	key rows.Key
}

func lane(callTree uint64, kind byte) rows.Key {
	return rows.In(rows.TableInput).Key(callTree).Kind(kind)
}

// hasQueue leaves out the inputs that have stepped aside. An upgrade counts as the first input.
func (f *callTree) hasQueue() bool {
	return f.Ordinary+f.Preempting+f.Attempts > 0 || len(f.Backlogs)+len(f.Upgrading) > 0
}

// HasRoom reports whether an instance's call tree can queue an input that its sender could also repeat.
func (ft *Table) HasRoom(inst *process.Instance) bool {
	f := ft.peek(inst.CallTree())
	return f == nil || f.Ordinary+f.Aside < MaxQueued && f.QueuedBytes < maxQueuedBytes
}

// Queued returns how many inputs, apart from timers and delivery attempts, wait for their turn in an instance's call
// tree.
func (ft *Table) Queued(inst *process.Instance) int {
	if f := ft.peek(inst.CallTree()); f != nil {
		return int(f.Ordinary)
	}
	return 0
}

// IsPreempting reports whether an input is a timer, a cancellation or a termination.
func IsPreempting(in *record.Input) bool {
	return in.Timer != 0 || in.Request.GetRequest().GetCancel() != nil || in.Envelope.GetCall().GetCancelled() || in.Batch.GetCancels()
}

// Enqueue adds an input to the queue under the current causal context. One that has been there before keeps its place.
func (ft *Table) Enqueue(inst *process.Instance, in *record.Input) {
	f := ft.change(inst)
	if in.Serial == 0 {
		in.Serial = ft.NextSerial()
		in.QueuedAt = ft.Meta.Now
	}
	if IsPreempting(in) && f.Preempting == 0 && in.At > f.PreemptingUntil {
		f.PreemptingSince = ft.Meta.Now
		f.Silences = 0
		f.Stalled = 0
		f.StalledAt = 0
	}
	if f.Run != nil && inst.Suspended() && inst.Running() && IsPreempting(in) && in.Timer == 0 {
		f.Work = max(f.Work, process.MaxRunWork) // To suspend an instance and cancel it stops it at once.
	}
	in.Causal = ft.Causal.Record()
	ft.Barriers.Add(in.Causal.Barriers)
	ft.put(f, queued{in, ft.positionOf(f, in)})
}

func (ft *Table) positionOf(f *callTree, in *record.Input) rows.Key {
	switch o := in.Envelope.GetDeliveryAttempt(); {
	case o != nil:
		return lane(f.key, laneAttempts).Time(o.StoredAt).Key(o.Message).Key(in.Instance).Number(in.Serial)
	case IsPreempting(in):
		return lane(f.key, lanePreempting).Time(in.At).Number(in.Serial)
	default:
		return lane(f.key, laneOrdinary).Time(in.At).Number(in.Serial)
	}
}

func (f *callTree) lengthOf(kind byte) *uint32 {
	switch kind {
	case laneOrdinary:
		return &f.Ordinary
	case lanePreempting:
		return &f.Preempting
	case laneAttempts:
		return &f.Attempts
	default:
		return &f.Aside
	}
}

func (ft *Table) put(f *callTree, q queued) {
	ft.Rows.Insert(q.key, ft.Encode(q))
	*f.lengthOf(q.key[laneAt])++
	f.QueuedBytes += int64(q.SizeVT())
}

func (ft *Table) drop(f *callTree, q queued) {
	ft.Rows.Delete(q.key)
	*f.lengthOf(q.key[laneAt])--
	f.QueuedBytes -= int64(q.SizeVT())
}

// firstIn returns the first input under a prefix. Its Input is nil if there is none.
func (ft *Table) firstIn(prefix rows.Key) (first queued) {
	ft.Rows.Scan(prefix, prefix.End(), func(key, value []byte) bool {
		first = queued{rows.Parse[record.Input](value), bytes.Clone(key)}
		return false
	})
	return first
}

func (ft *Table) firstOf(f *callTree, kind byte) queued {
	if *f.lengthOf(kind) == 0 {
		return queued{}
	}
	return ft.firstIn(lane(f.key, kind))
}

// comparePositions lets the members take one signal in the order of their ages, however each has come by it.
func comparePositions(a, b *record.Input) int {
	if signal := a.Signal.GetSignal().GetKey(); signal != 0 && signal == b.Signal.GetSignal().GetKey() && a.Instance != b.Instance {
		return cmp.Compare(keys.Age(a.Instance), keys.Age(b.Instance))
	}
	return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Serial, b.Serial))
}

func earlier(a, b queued) queued {
	if a.Input == nil || b.Input != nil && comparePositions(b.Input, a.Input) < 0 {
		return b
	}
	return a
}

// serveQueue is proceed for a call tree whose run has ended.
func (ft *Table) serveQueue(f *callTree) bool {
	preempting := ft.firstOf(f, lanePreempting)
	urgent := earlier(ft.firstOfBacklogs(f), preempting)
	head := earlier(urgent, ft.firstOf(f, laneOrdinary))
	attempt := ft.firstOf(f, laneAttempts)

	var blocker *unconfirmed
	if head.Input != nil {
		blocker = ft.blocker(f, head.Input)
	}
	attemptIsNext := attempt.Input != nil && (head.Input == nil || ft.attemptedBefore(attempt, head) || blocker.isOwed())
	switch {
	case attemptIsNext && blocker.isOutdatedBy(attempt.Envelope.DeliveryAttempt) && !ft.attemptedBefore(attempt, head):
		blocker.Owed = owedBy(attempt.Envelope.DeliveryAttempt)
		blocker.OwedAt = attempt.At
		ft.putWait(f, blocker.key, blocker.Unconfirmed)
	case attemptIsNext && ft.serveAttempt(f, attempt):
	case head.Input == nil:
		return false
	case blocker == nil:
		ft.take(f, head, false)
	case head.key[laneAt] == laneOrdinary && !f.isOld(head.Input) && blocker.sparesOtherItems(head.Input):
		ft.stepAside(f, head, blocker)
	case preempting.Input == nil:
		return false
	case attempt.Input != nil && !attempt.Envelope.DeliveryAttempt.NothingOwed && ft.attemptedBefore(attempt, urgent):
		return ft.preempt(f, attempt, preempting)
	default:
		return ft.preempt(f, urgent, preempting)
	}
	return true
}

func (ft *Table) attemptedBefore(attempt, other queued) bool {
	return ft.storedBefore(owedBy(attempt.Envelope.DeliveryAttempt), attempt.At, other.Input)
}

// serveAttempt takes the first attempt or moves it out of the way, and reports false if it has to wait.
func (ft *Table) serveAttempt(f *callTree, attempt queued) bool {
	blocker := ft.blocker(f, attempt.Input)
	switch {
	case blocker == nil:
		ft.take(f, attempt, false)
	case !blocker.isOwed() && !f.isOld(attempt.Input) && blocker.sparesOtherItems(attempt.Input):
		ft.stepAside(f, attempt, blocker)
	case blocker.isOwed() && ft.giveUpAt(f, attempt.QueuedAt+ft.ForAnswer(attemptTimeout)):
		ft.drop(f, attempt)
		ft.Taker.Decline(attempt.Input)
		ft.Barriers.Remove(attempt.Causal.Barriers)
	default:
		return false
	}
	return true
}

// hurry lets an input pass the waits that block it, and reports false if it is too soon for that.
func (ft *Table) preempt(f *callTree, q, preempting queued) bool {
	if !ft.mayPass(f, q.Input, preempting) {
		return false
	}
	ft.noteMissed(f, q.Input)
	ft.take(f, q, true)
	return true
}

// take gives a queued input its turn, unless it is a signal that has to let timers go first.
func (ft *Table) take(f *callTree, q queued, hasPreempted bool) {
	if q.Signal != nil && ft.putTimersAhead(f, q.Input) {
		return
	}
	c := state.CausalContextOf(q.Causal)
	c.HasPreempted = hasPreempted
	if q.key[laneAt] == lanePreempting {
		f.PreemptingUntil = ft.Meta.Now
	}
	if q.key[laneAt] == laneBacklog {
		ofBacklog := ft.leaveBacklog(f, q)
		ft.Barriers.Add(ofBacklog)
		c.Barriers = slices.Concat(c.Barriers, ofBacklog)
	} else {
		ft.drop(f, q)
	}
	ft.taking = q.Input
	ft.CausedBy(c, func() { ft.Taker.TakeQueued(q.Input) })
	ft.taking = nil
	ft.Barriers.Remove(c.Barriers)
}

func asideFor(f *callTree, instance, wait uint64) rows.Key {
	return lane(f.key, laneAside).Key(instance).Number(wait)
}

func (ft *Table) stepAside(f *callTree, q queued, blocker *unconfirmed) {
	ft.drop(f, q)
	instance, wait := rows.InstanceAndWait(blocker.key)
	ft.put(f, queued{q.Input, asideFor(f, instance, wait).Time(q.At).Number(q.Serial)})
}

// stepBack returns the inputs that have stepped aside for a wait to their places.
func (ft *Table) stepBack(f *callTree, instance, wait uint64) {
	for f.Aside > 0 {
		q := ft.firstIn(asideFor(f, instance, wait))
		if q.Input == nil {
			return
		}
		ft.drop(f, q)
		ft.put(f, queued{q.Input, ft.positionOf(f, q.Input)})
	}
}
