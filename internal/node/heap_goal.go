package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	gauges "runtime/metrics"
	"slices"
	"time"
	"unsafe"
)

const (
	// headroomPerScannedByte keeps marking to about 1% of the work that fills the headroom.
	headroomPerScannedByte = 32
	// holdGoalFor is how long a goal outlasts the need for it. It covers two checkpoints of each store.
	holdGoalFor = 30 * time.Second
	// Stacks and gaps between objects make the heap reach one part in fragmentationDivisor beyond its goal.
	fragmentationDivisor = 12
	// pausePerTouch is how many times as long as a touch took the next one waits.
	pausePerTouch = 15
	// Until the memory has been touched, the heap gets one part in untouchedDivisor of its headroom.
	untouchedDivisor = 4
	// touchStep is a huge page.
	touchStep = 2 << 20
)

// A heapGoalPolicy decides how large the heap may grow before the next collection.
//
// Go's own rule is twice the live heap. That suits a node badly, because most of its heap is rows that
// await a checkpoint. They have no pointers and cost nothing to mark, and their size halves and doubles
// every few seconds. The goal would swing twice as far, and Go would give the difference back to the
// kernel each time, only to fault it in again. Under a hypervisor that stalls a core for tens of milliseconds.
//
// So the headroom follows the part of the heap that has pointers, and the goal is the most that was
// needed lately. It should not be much more, because the sweep after a collection takes the core for
// longer when there is more garbage.
type heapGoalPolicy struct {
	// peaks has each need of the last holdGoalFor that no later one has reached, so it descends.
	peaks []heapNeed
}

type heapNeed struct {
	bytes int
	at    time.Time
}

// next returns the goal after a collection that left live bytes, and scanned some of them.
func (p *heapGoalPolicy) next(live, scanned int, now time.Time) int {
	need := live + min(live, headroomPerScannedByte*scanned)
	p.peaks = slices.DeleteFunc(p.peaks, func(peak heapNeed) bool {
		return peak.bytes <= need || now.Sub(peak.at) > holdGoalFor
	})
	p.peaks = append(p.peaks, heapNeed{need, now})
	return p.peaks[0].bytes
}

// withinTouched lowers a goal to the memory that has been touched. Under a hypervisor a first touch
// can cost ten times as much as collecting the same amount, so a heap that has to grow does better to collect more often meanwhile.
func withinTouched(goal, live, touched int) int {
	usable := touched - touched/(fragmentationDivisor+1)
	return min(goal, max(usable, live+(goal-live)/untouchedDivisor))
}

// steerHeap applies a heapGoalPolicy after each collection until ctx ends, unless GOGC is set. When the
// goal rises, it slowly touches the new memory before requests come to need it. The heap begins at base.
func steerHeap(ctx context.Context, base uintptr) {
	if os.Getenv("GOGC") != "" {
		return
	}
	const goDefault = 100
	defer debug.SetGCPercent(goDefault)
	collections := watchCollections(ctx)
	var policy heapGoalPolicy
	var touched, reach int
	var canTouch bool
	var pause <-chan time.Time
	for {
		if began := time.Now(); pause == nil && touched < reach {
			canTouch = touch(base+uintptr(touched), touchStep)
			if canTouch {
				touched += touchStep
				pause = time.After(pausePerTouch * time.Since(began))
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-pause:
			pause = nil
		case <-collections:
			live := readGauge("/gc/heap/live:bytes")
			goal := policy.next(live, readGauge("/gc/scan/total:bytes"), time.Now())
			reach = int(min(int64(goal+goal/fragmentationDivisor), debug.SetMemoryLimit(-1)))
			if canTouch {
				goal = withinTouched(goal, live, touched)
			}
			debug.SetGCPercent(max(1, 100*(goal-live)/max(1, live)))
			touched = min(touched, reach&^(touchStep-1))
		}
	}
}

// heapProbe makes heapBase's allocation escape to the heap.
var heapProbe *[64]byte

// heapBase returns the address from which Go grows its heap upwards. It must be called while the heap is still small.
func heapBase() uintptr {
	heapProbe = new([64]byte)
	return uintptr(unsafe.Pointer(heapProbe)) &^ (touchStep - 1)
}

// watchCollections returns a channel that receives after each collection.
func watchCollections(ctx context.Context) <-chan struct{} {
	collections := make(chan struct{}, 1)
	var await func(**byte)
	await = func(**byte) {
		select {
		case collections <- struct{}{}:
		default:
		}
		if ctx.Err() == nil {
			runtime.SetFinalizer(new(*byte), await) // A cleanup would wait for the end of the sweep.
		}
	}
	await(nil)
	return collections
}

func readGauge(name string) int {
	sample := []gauges.Sample{{Name: name}}
	gauges.Read(sample)
	return int(sample[0].Value.Uint64())
}
