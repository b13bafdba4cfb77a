package machine

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// TryAllCores keeps all of an idle process's cores busy for a second, and returns how much work each did.
func TryAllCores(cores int) float64 {
	const lasting = time.Second
	began := time.Now()
	var tasks atomic.Int64
	var workers sync.WaitGroup
	for range cores {
		workers.Go(func() {
			var work trialWork
			for time.Since(began) < lasting {
				work.doTask()
			}
			tasks.Add(int64(work.tasks))
		})
	}
	workers.Wait()
	return float64(tasks.Load()) / time.Since(began).Seconds() / float64(cores)
}

// trialWork is sorting. Like the engine's work, that has many branches and needs no special instructions.
type trialWork struct {
	tasks   int
	random  uint64
	numbers [1024]uint64
}

func (w *trialWork) doTask() {
	for i := range w.numbers {
		w.random = w.random*6364136223846793005 + 1442695040888963407
		w.numbers[i] = w.random
	}
	slices.Sort(w.numbers[:])
	w.tasks++
}
