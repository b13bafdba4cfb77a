package loop

import (
	"context"
	"runtime"
	"time"
)

// One thread.
//
// A node with a single core runs one goroutine at a time. With several, the kernel would choose among them, and it shares a core
// equally between a request and a collection. But no thread is then left to wait for the network, so whatever runs for long must see
// to it that Go polls. Package aside does the like for the disk.

// OneThread reports whether Go runs one goroutine at a time.
func OneThread() bool { return runtime.GOMAXPROCS(0) == 1 }

// A node competes for its cores once it loses contestedPerMille of them. One busy program takes at least half.
const contestedPerMille = 400

// IsContested reports whether other programs compete for the node's cores.
func (s *System) IsContested() bool { return s.working.lostPerMille.Load() >= contestedPerMille }

// Yield implements Runtime. Go would let a goroutine keep its thread for 10 ms, and Linux would let that thread
// keep its core until the next tick, 4 ms or so later. A request would wait that long at each of its hand-offs,
// and a sync or a read from the disk at each of its own.
func (s *System) Yield() {
	s.offerCore()
	if OneThread() {
		awaitPoll()
	}
	runtime.Gosched()
}

// giveUpCore is a variable for tests.
var giveUpCore = yieldCore

// offerCore is meant for the node's other threads. A busy neighbour would take the rest of the thread's turn each time.
func (s *System) offerCore() {
	if !s.IsContested() {
		giveUpCore()
	}
}

const pollInSweepEvery = 200 * time.Microsecond

// PollDuringSweeps lasts until ctx ends. Go's sweeper gives way to any goroutine that can run, but not to one that the
// network would wake. Go does poll after it has stopped the world, which with one thread takes a few microseconds. Asking for
// a profile that does not fit is the cheapest way to have it do that.
func (s *System) PollDuringSweeps(ctx context.Context) {
	tooShort := make([]runtime.StackRecord, 1)
	for OneThread() {
		// The finalizer of so small an object runs early in a sweep, and a cleanup at its end.
		begun := make(chan struct{})
		sweep, end := context.WithCancel(ctx)
		runtime.SetFinalizer(new(*byte), func(**byte) { close(begun) })
		runtime.AddCleanup(new(*byte), func(end context.CancelFunc) { end() }, end)
		select {
		case <-begun:
		case <-sweep.Done():
		}
		for ; sweep.Err() == nil; time.Sleep(pollInSweepEvery) {
			s.offerCore()
			runtime.GoroutineProfile(tooShort)
		}
		if ctx.Err() != nil {
			return
		}
	}
}
