//go:build !linux

package machine

import (
	"context"
	"time"
)

// WatchLostShare reports nothing on this system.
func WatchLostShare(context.Context, func(share float64)) {}

func readCoreTimes() (_ coreTimes, cores int) { return coreTimes{}, 0 }

// tryCore cannot tell a shared core from a slow one here.
func tryCore(int) (share float64) { return 1 }

// timeTasks goes by the wall clock here.
func timeTasks(tasks int) (speed float64) {
	began := time.Now()
	var work trialWork
	for range tasks {
		work.doTask()
	}
	return float64(tasks) / max(time.Since(began), time.Microsecond).Seconds()
}
