package bench

import "sync/atomic"

// A combiner runs functions one at a time, like a mutex, but makes no caller wait for another. Whoever
// finds it free runs the functions of the others too. Behind a mutex, the goroutines of tens of thousands of
// shipments a second formed a queue that never drained, and their wait counted as the cluster's latency.
type combiner struct {
	pending atomic.Pointer[deferred]
	taken   atomic.Bool
}

type deferred struct {
	run  func()
	next *deferred
}

// do has f run, in no particular order with others. It has run once all calls of do have returned.
func (c *combiner) do(f func()) {
	d := &deferred{run: f, next: c.pending.Load()}
	for !c.pending.CompareAndSwap(d.next, d) {
		d.next = c.pending.Load()
	}
	for c.pending.Load() != nil && c.taken.CompareAndSwap(false, true) {
		for d := c.pending.Swap(nil); d != nil; d = d.next {
			d.run()
		}
		c.taken.Store(false)
	}
}

// await is do for a caller that needs what f finds. All functions from earlier calls have run before it returns.
func (c *combiner) await(f func()) {
	done := make(chan struct{})
	// Whatever was pending with the outer function runs before the inner one.
	c.do(func() {
		c.do(func() {
			f()
			close(done)
		})
	})
	<-done
}
