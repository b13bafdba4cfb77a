// Package fair runs work that clients ask for on a loop that has more urgent things to do.
//
// The problem: a read is a few bytes to send, and may take a thousand times longer to answer. If reads ran
// as they came, anyone who may read could take all of a loop's time.
//
// The invariant: over any period, a Queue takes at most a quarter of its loop's time, plus its burst, one
// slice, any stalls and its share of the loop's last round. It gets that quarter on a busy loop too. One that is told of the urgent
// work takes three quarters while there is hardly any. The tasks that wait in it are bounded in number, in bytes and in time.
//
// The steps:
//
//  1. A task joins the queue of its flow, or is refused if that is full. The caller chooses flows so that tasks
//     which are alike share one.
//  2. The flow that has had the least time goes next. Its first few tasks take turns, one slice
//     at a time. So a flow that asks for little is served at once, however long the others are.
//  3. A slice is charged the time that it took, up to longestSlice, or the cost that it reports if that is
//     more. A token bucket turns the charges into pauses.
package fair

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/platform/loop"
)

const (
	// These are the quarters of its loop's time that a queue takes.
	usualShare, idleShare = 1, 3
	// Urgent work keeps a queue to its usual share for busyPerWork times as long as it took, but for no more than longestBusy.
	busyPerWork, longestBusy = 20, time.Second
	// burst is how much work may run at once after a quiet time.
	burst = 2 * time.Millisecond
	// A loop that keeps a queue waiting for more than longestRound has mostly been stalled, and owes it nothing for the rest.
	longestRound = 200 * time.Millisecond
	// A slice that lasts longer than longestSlice has mostly waited for a stalled disk, or its process was
	// paused. Charging for that would make the tasks wait three times as long again after the stall.
	longestSlice = 250 * time.Millisecond
	// maxBegun is how many of a flow's tasks take turns. Each holds a partial result. If all took turns, they would
	// all time out together, and send those results in one burst.
	maxBegun = 4
	// A flow with manyTasks takes no more once the first has waited for one part in backedUpDivisor of its timeout.
	manyTasks, backedUpDivisor = 256, 4
)

// A Task is work that is done in slices.
type Task struct {
	// Bytes is the memory that the task holds while it waits.
	Bytes int
	// Slice does about a millisecond of the work, or one part that cannot be divided.
	Slice func() (cost time.Duration, done bool)
	// Drop is called instead of any further Slice if the task is not finished.
	Drop func(Reason)

	deadline time.Duration
}

// A Reason says why a task was dropped.
type Reason int

// The reasons.
const (
	Full Reason = iota
	TimedOut
	Closed
)

// Limits bound a Queue. Tasks and Bytes are for each flow, and an empty flow takes a task of any size.
type Limits struct {
	Flows, Tasks, Bytes int
	Timeout             time.Duration
	// UsesIdleTime says that the queue's owner reports the loop's urgent work to GiveWay.
	UsesIdleTime bool
}

// A Queue belongs to its loop.
type Queue struct {
	runtime loop.Runtime
	loop    loop.Loop
	limits  Limits
	flows   []flow
	// served is what the flow that ran last had been served before it ran. A flow that was idle begins
	// there, so it cannot save time up.
	served time.Duration
	// paidAt is when the work so far will have been paid for.
	paidAt time.Duration
	// busyUntil is when the loop will count as idle again.
	busyUntil time.Duration
	// awake says that run is running or will be called.
	awake  bool
	closed bool
}

type flow struct {
	tasks  []*Task
	bytes  int
	served time.Duration
}

// NewQueue returns an empty queue.
func NewQueue(runtime loop.Runtime, l loop.Loop, limits Limits) *Queue {
	return &Queue{runtime: runtime, loop: l, limits: limits, flows: make([]flow, limits.Flows)}
}

// Add queues a task. If the queue has time to spare, the task's first slice runs before Add returns.
func (q *Queue) Add(flowIndex int, task *Task) {
	f := &q.flows[flowIndex]
	switch {
	case q.closed:
		task.Drop(Closed)
		return
	case len(f.tasks) == 0:
		f.served = max(f.served, q.served)
	case len(f.tasks) >= q.limits.Tasks || f.bytes+task.Bytes > q.limits.Bytes || q.isBackedUp(f):
		task.Drop(Full)
		return
	}
	task.deadline = q.runtime.Now() + q.limits.Timeout
	f.insert(len(f.tasks), task)
	if !q.awake {
		q.run(burst)
	}
}

// isBackedUp reports whether a flow has many tasks, and has kept the first waiting for a good part of its time. Most
// of those that joined it would only hold memory until they timed out.
func (q *Queue) isBackedUp(f *flow) bool {
	return len(f.tasks) >= manyTasks && f.tasks[0].deadline-q.runtime.Now() < q.limits.Timeout-q.limits.Timeout/backedUpDivisor
}

// TryNow runs a slice at once if the queue is empty and has time to spare, and reports whether that has finished the work.
// It spares small work a Task. slice must not add to the queue.
func (q *Queue) TryNow(slice func() (cost time.Duration, done bool)) bool {
	began := q.runtime.Now()
	if q.awake || q.closed || q.paidAt > began {
		return false
	}
	q.paidAt = max(q.paidAt, began-q.timeFor(burst, began))
	cost, done := slice()
	q.charge(began, cost)
	return done
}

// GiveWay says that the loop has done urgent work from some time until now.
func (q *Queue) GiveWay(since time.Duration) {
	now := q.runtime.Now()
	q.busyUntil = min(max(q.busyUntil, since)+(now-since)*busyPerWork, now+longestBusy)
}

// timeFor returns how much of the loop's time some work uses up.
func (q *Queue) timeFor(work, now time.Duration) time.Duration {
	if q.limits.UsesIdleTime && now >= q.busyUntil {
		return work * 4 / idleShare
	}
	return work * 4 / usualShare
}

// Close drops all tasks, and any that are added later.
func (q *Queue) Close() {
	q.closed = true
	for i := range q.flows {
		for f := &q.flows[i]; len(f.tasks) > 0; {
			f.pop().Drop(Closed)
		}
	}
}

// resume ends a pause. A busy loop comes to it late, and the queue keeps its share of that delay. It would
// otherwise get one burst in each of the loop's rounds, however long those are, and nearly all its tasks would time out.
func (q *Queue) resume() {
	late := min(q.runtime.Now()-q.paidAt, longestRound)
	q.run(max(burst, late*usualShare/4))
}

// run runs slices until none is left or the bucket is empty. The bucket holds at most some work.
func (q *Queue) run(most time.Duration) {
	q.awake = true
	// The clock is read once, so time that passes in slices does not pay for more of them.
	now := q.runtime.Now()
	q.paidAt = max(q.paidAt, now-q.timeFor(most, now))
	for f := q.next(); f != nil; f = q.next() {
		if q.paidAt > now {
			q.loop.After(q.paidAt-q.runtime.Now(), q.resume)
			return
		}
		q.runSlice(f)
	}
	q.awake = false
}

// next returns the waiting flow that has been served least, or nil.
func (q *Queue) next() (least *flow) {
	for i := range q.flows {
		if f := &q.flows[i]; len(f.tasks) > 0 && (least == nil || f.served < least.served) {
			least = f
		}
	}
	return least
}

func (q *Queue) runSlice(f *flow) {
	began := q.runtime.Now()
	// The task stays in its flow meanwhile, so that Close finds it if the slice panics.
	task := f.tasks[0]
	var cost time.Duration
	done := true
	if began > task.deadline {
		task.Drop(TimedOut)
	} else {
		cost, done = task.Slice()
	}
	f.pop()
	if !done {
		f.insert(min(len(f.tasks), maxBegun-1), task)
	}
	q.served = f.served
	f.served += q.charge(began, cost)
}

// charge pays for a slice that has just ended, and returns its price.
func (q *Queue) charge(began, cost time.Duration) time.Duration {
	took := q.runtime.Now() - began
	stalled := max(0, took-longestSlice)
	cost = max(cost, took-stalled)
	q.paidAt += stalled + q.timeFor(cost, began)
	return cost
}

func (f *flow) insert(at int, task *Task) {
	f.tasks = slices.Insert(f.tasks, at, task)
	f.bytes += task.Bytes
}

func (f *flow) pop() *Task {
	task := f.tasks[0]
	f.tasks[0] = nil
	if len(f.tasks) == 1 {
		f.tasks = f.tasks[:0] // This keeps the memory for the next task.
	} else {
		f.tasks = f.tasks[1:]
	}
	f.bytes -= task.Bytes
	return task
}
