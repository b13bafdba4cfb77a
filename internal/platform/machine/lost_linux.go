package machine

import (
	"context"
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	lostEvery = 250 * time.Millisecond
	// statTick is the unit of /proc/stat.
	statTick = 10 * time.Millisecond
)

// WatchLostShare reports, until the context ends, what share of the process's cores has lately been neither free nor its own.
func WatchLostShare(ctx context.Context, report func(share float64)) {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil {
		return
	}
	ticker := time.NewTicker(lostEvery)
	defer ticker.Stop()
	var lastLost time.Duration
	var lastAt time.Time
	for {
		stat, err := os.ReadFile("/proc/stat")
		if err != nil {
			return
		}
		lost := takenTime(string(stat), allowed.IsSet) - CPUTime()
		now := time.Now()
		if !lastAt.IsZero() {
			report(max(0, float64(lost-lastLost)/float64(now.Sub(lastAt))/float64(allowed.Count())))
		}
		lastLost = lost
		lastAt = now
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// takenTime adds up the time for which some cores have not been free. Work at a low priority leaves a core free.
func takenTime(stat string, counts func(core int) bool) (taken time.Duration) {
	const user, system, irq, softirq, steal = 1, 3, 6, 7, 8
	for line := range strings.Lines(stat) {
		if !strings.HasPrefix(line, "cpu") {
			break
		}
		fields := strings.Fields(line)
		if core, err := strconv.Atoi(fields[0][len("cpu"):]); err != nil || !counts(core) || len(fields) <= steal {
			continue
		}
		for _, column := range [...]int{user, system, irq, softirq, steal} {
			ticks, _ := strconv.ParseInt(fields[column], 10, 64)
			taken += time.Duration(ticks) * statTick
		}
	}
	return taken
}

// tryCore keeps a thread busy, and returns the part of a core that it got, and the tasks that it did in each second that it
// ran. What the process's other threads took is not held against it.
func tryCore(cores int) (share, speed float64) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began := time.Now()
	process := CPUTime()
	thread := threadTime()
	var work trialWork
	for {
		work.doTask()
		ran := threadTime() - thread
		if used := max(ran, (CPUTime()-process)/time.Duration(cores)); used >= trialTime && ran >= trialTime/4 {
			return min(1, float64(used)/float64(time.Since(began))), float64(work.tasks) / ran.Seconds()
		}
	}
}

func threadTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used) // It fails only for bad arguments.
	return time.Duration(used.Nano())
}
