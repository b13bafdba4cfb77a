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
	ticker := time.NewTicker(lostEvery)
	defer ticker.Stop()
	var lastLost time.Duration
	var lastAt time.Time
	for {
		times, cores := readCoreTimes()
		if cores == 0 {
			return
		}
		lost := times.taken - CPUTime()
		now := time.Now()
		if !lastAt.IsZero() {
			report(max(0, float64(lost-lastLost)/float64(now.Sub(lastAt))/float64(cores)))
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

// readCoreTimes returns those of the cores that the process may use, and their number. That is zero if the system does not tell.
func readCoreTimes() (_ coreTimes, cores int) {
	var allowed unix.CPUSet
	stat, err := os.ReadFile("/proc/stat")
	if err != nil || unix.SchedGetaffinity(os.Getpid(), &allowed) != nil {
		return coreTimes{}, 0
	}
	return takenTime(string(stat), allowed.IsSet), allowed.Count()
}

// takenTime adds up the time for which some cores have not been free. Work at a low priority leaves a core free.
func takenTime(stat string, counts func(core int) bool) (times coreTimes) {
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
			times.taken += time.Duration(ticks) * statTick
			if column == steal {
				times.stolen += time.Duration(ticks) * statTick
			}
		}
	}
	return times
}

// tryCore keeps a thread busy, and returns the part of a core that it got. What the process's other threads took is not held against it.
func tryCore(cores int) (share float64) {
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
			return min(1, float64(used)/float64(time.Since(began)))
		}
	}
}

// timeTasks returns how many tasks a thread does in each second that it runs.
func timeTasks(tasks int) (speed float64) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began := threadTime()
	var work trialWork
	for range tasks {
		work.doTask()
	}
	return float64(tasks) / max(threadTime()-began, time.Microsecond).Seconds()
}

func threadTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used) // It fails only for bad arguments.
	return time.Duration(used.Nano())
}
