//go:build !linux

package machine

import (
	"context"
	"time"
)

// WatchLostShare reports nothing on this system.
func WatchLostShare(context.Context, func(share float64)) {}

// tryCore goes by the wall clock here, so a shared core counts as a slow one.
func tryCore(int) (share, speed float64) {
	began := time.Now()
	var work trialWork
	for time.Since(began) < trialTime {
		work.doTask()
	}
	return 1, float64(work.tasks) / time.Since(began).Seconds()
}
