package sim

import (
	"container/heap"
	"fmt"
	"iter"
	"math/rand/v2"
	"runtime/debug"
	"time"
)

// A scheduler owns a run's time and randomness. It runs one event at a time, in
// the order of their times, and among equals in the order they were scheduled.
type scheduler struct {
	now        time.Duration
	rand       *rand.Rand
	eventQueue eventQueue
	serial     uint64

	// current is the task that is running, if any.
	current *task
	tasks   []*task
}

type event struct {
	at     time.Duration
	serial uint64
	run    func()
}

// An eventQueue is a heap. It grows and shrinks by itself, because heap.Push and
// heap.Pop would allocate for each of a run's million events.
type eventQueue []event

func (a eventQueue) Len() int      { return len(a) }
func (a eventQueue) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a eventQueue) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].serial < a[j].serial
}
func (a *eventQueue) Push(e any) { *a = append(*a, *e.(*event)) }
func (a *eventQueue) Pop() any {
	*a = (*a)[:len(*a)-1]
	return nil
}

func (s *scheduler) after(d time.Duration, f func()) {
	s.serial++
	s.eventQueue = append(s.eventQueue, event{s.now + max(0, d), s.serial, f})
	heap.Fix(&s.eventQueue, len(s.eventQueue)-1)
}

func (s *scheduler) step() {
	next := s.eventQueue[0]
	heap.Pop(&s.eventQueue)
	s.now = next.at
	next.run()
}

func (s *scheduler) chance(p float64) bool { return s.rand.Float64() < p }

func (s *scheduler) between(least, most time.Duration) time.Duration {
	return least + time.Duration(s.rand.Int64N(int64(most-least)+1))
}

// about draws the gap between events that come at random, mean apart.
func (s *scheduler) about(mean time.Duration) time.Duration {
	return time.Duration(s.rand.ExpFloat64() * float64(mean))
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// A task is a coroutine. Clients, faults and scripts are tasks, so that they can be
// written as straight code that sleeps.
type task struct {
	next  func() (struct{}, bool)
	stop  func()
	yield func(struct{}) bool
}

// abandoned unwinds a task that is stopped while it is suspended.
type abandoned struct{}

func newTask(f func()) *task {
	t := new(task)
	t.next, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if cause := recover(); cause != nil && cause != (abandoned{}) {
				// The panic is raised again outside the task, where its stack is gone.
				panic(fmt.Sprintf("%v\n%s", cause, debug.Stack()))
			}
		}()
		t.yield = yield
		f()
	})
	return t
}

func (t *task) suspend() {
	if !t.yield(struct{}{}) {
		panic(abandoned{})
	}
}

func (s *scheduler) spawn(f func()) {
	t := newTask(f)
	s.tasks = append(s.tasks, t)
	s.after(0, func() { s.resume(t) })
}

func (s *scheduler) resume(t *task) {
	s.current = t
	t.next()
	s.current = nil
}

func (s *scheduler) sleep(d time.Duration) {
	t := s.current
	s.after(d, func() { s.resume(t) })
	t.suspend()
}

// await runs begin, and suspends the current task until the first call of give or the timeout.
func await[T any](s *scheduler, timeout time.Duration, begin func(give func(T))) (value T, ok bool) {
	t := s.current
	waiting := true
	wake := func() {
		if waiting {
			waiting = false
			s.after(0, func() { s.resume(t) })
		}
	}
	s.after(timeout, wake)
	begin(func(given T) {
		if waiting {
			value = given
			ok = true
		}
		wake()
	})
	t.suspend()
	return value, ok
}

// eventually reports whether a condition comes to hold in time.
func (s *scheduler) eventually(timeout time.Duration, holds func() bool) bool {
	for deadline := s.now + timeout; !holds(); s.sleep(100 * time.Millisecond) {
		if s.now >= deadline {
			return false
		}
	}
	return true
}

// A taskGroup counts tasks, so that another can wait for them.
type taskGroup struct {
	scheduler *scheduler
	busy      int
}

func (c *taskGroup) spawn(f func()) {
	c.busy++
	c.scheduler.spawn(func() {
		f()
		c.busy--
	})
}

func (c *taskGroup) idle() bool { return c.busy == 0 }
