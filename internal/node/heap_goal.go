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
	// An ample headroom lasts for ampleFor, but is at most ampleFactor times the needed one. With it, the heap
	// takes at most amplePercent of its limit, beyond which Go would give back what has just been touched.
	ampleFor                  = 10 * time.Second
	ampleFactor, amplePercent = 4, 85
	// holdGoalFor is how long a goal outlasts the need for it. It is about the longest time between two checkpoints of a store.
	holdGoalFor = 30 * time.Second
	// Stacks and gaps between objects make the heap reach one part in fragmentationDivisor beyond its goal.
	fragmentationDivisor = 12
	// pausePerTouch is how many times as long as a touch took the next one waits. Memory that is
	// merely ample gets about the time that the collections take which it is to save.
	pausePerTouch, pausePerAmpleTouch = 15, 150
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
// needed lately. Marking holds up every request that is under way, so a busy node also takes what
// its budget has to spare, which makes collections several times rarer.
type heapGoalPolicy struct {
	needed, ample recentPeak
	last          collection
}

// A collection has left live bytes, and scanned some of them. allocated counts from the start of the process.
type collection struct {
	live, scanned, allocated int
	at                       time.Time
}

// next returns the goal that the heap needs after a collection, and one that is ample.
func (p *heapGoalPolicy) next(c collection, limit int) (needed, ample int) {
	headroom := min(c.live, headroomPerScannedByte*c.scanned)
	lasting := float64(c.allocated-p.last.allocated) * float64(ampleFor) / float64(max(time.Millisecond, c.at.Sub(p.last.at)))
	p.last = c
	needed = p.needed.add(c.live+headroom, c.at)
	ample = p.ample.add(c.live+min(int(lasting), ampleFactor*headroom), c.at)
	return needed, max(needed, min(ample, limit/100*amplePercent))
}

// A recentPeak has each size of the last holdGoalFor that no later one has reached, so it descends.
type recentPeak []heapSize

type heapSize struct {
	bytes int
	at    time.Time
}

// add returns the greatest of them.
func (p *recentPeak) add(bytes int, now time.Time) int {
	*p = slices.DeleteFunc(*p, func(peak heapSize) bool {
		return peak.bytes <= bytes || now.Sub(peak.at) > holdGoalFor
	})
	*p = append(*p, heapSize{bytes, now})
	return (*p)[0].bytes
}

// withinTouched lowers a goal to the memory that has been touched. Under a hypervisor a first touch
// can cost ten times as much as collecting the same amount, so a heap that has to grow does better to collect more often meanwhile.
func withinTouched(needed, ample, live, touched int) int {
	usable := touched - touched/(fragmentationDivisor+1)
	return min(ample, max(usable, live+(needed-live)/untouchedDivisor))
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
	var touched, neededReach, reach int
	var canTouch bool
	var pause <-chan time.Time
	for {
		if began := time.Now(); pause == nil && touched < reach {
			canTouch = touch(base+uintptr(touched), touchStep)
			if canTouch {
				touched += touchStep
				factor := time.Duration(pausePerTouch)
				if touched > neededReach {
					factor = pausePerAmpleTouch
				}
				pause = time.After(factor * time.Since(began))
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-pause:
			pause = nil
		case <-collections:
			live := readGauge("/gc/heap/live:bytes")
			limit := int(debug.SetMemoryLimit(-1))
			goal, ample := policy.next(collection{live, readGauge("/gc/scan/total:bytes"), readGauge("/gc/heap/allocs:bytes"), time.Now()}, limit)
			neededReach = min(goal+goal/fragmentationDivisor, limit)
			reach = min(ample+ample/fragmentationDivisor, limit)
			if canTouch {
				goal = withinTouched(goal, ample, live, touched)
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
