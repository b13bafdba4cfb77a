package node

import (
	"context"
	"runtime/debug"
	"time"
	"unsafe"
)

const (
	// touchStep is a huge page.
	touchStep = 2 << 20
	// Warnings that come within sameBurst of each other add up.
	sameBurst = 5 * time.Second
)

// A heapWarmer has the kernel back the memory that a burst of timers is about to need. Under a hypervisor,
// touching it for the first time took a quarter of the core during the burst.
//
// Go grows its heap upwards from the lowest free address, so that is the memory just beyond the
// collector's goal.
type heapWarmer struct {
	base uintptr
	// most is how far the heap is ever touched.
	most     int
	warnings chan int
	yield    func()
}

// newHeapWarmer must be called while the heap is still small.
func newHeapWarmer(ctx context.Context, most int, yield func()) *heapWarmer {
	w := &heapWarmer{most: most, warnings: make(chan int, 64), yield: yield}
	w.base = uintptr(unsafe.Pointer(w)) &^ (touchStep - 1)
	go w.run(ctx)
	go steerHeap(ctx, w.base)
	return w
}

// expect drops a warning if many are waiting, which are then more than the heap may hold.
func (w *heapWarmer) expect(bytes int) {
	select {
	case w.warnings <- bytes:
	default:
	}
}

func (w *heapWarmer) run(ctx context.Context) {
	var touched, wanted int
	for last := (time.Time{}); ; last = time.Now() {
		select {
		case <-ctx.Done():
			return
		case bytes := <-w.warnings:
			if time.Since(last) > sameBurst {
				touched = 0
				wanted = heapGoal()
			}
			wanted = int(min(int64(wanted+bytes), int64(w.most), debug.SetMemoryLimit(-1)))
		}
		for ; touched < wanted && ctx.Err() == nil && touch(w.base+uintptr(touched), touchStep); touched += touchStep {
			w.yield()
		}
	}
}
