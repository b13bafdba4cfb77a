package localcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func volatileFolder() string { return "/dev/shm" }

func loopbackHost(block, node int) string { return fmt.Sprintf("127.77.%d.%d", block, node+1) }

// spawn starts cmd on cpus, if any are given, and calls exited after it ends.
//
// Each child has a thread of its own here, for two reasons: it inherits that
// thread's affinity before its runtime counts the cores, and its death signal
// is sent when that thread ends, not the process. The thread is never unlocked,
// so it ends with the goroutine instead of going back to the pool pinned.
func spawn(cmd *exec.Cmd, cpus []int, exited func()) error {
	// In a group of its own, the child leaves Ctrl-C to its parent.
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	started := make(chan error)
	go func() {
		runtime.LockOSThread()
		err := pinThread(0, cpus)
		if err == nil {
			err = cmd.Start()
		}
		started <- err
		if err == nil {
			_ = cmd.Wait() // cmd.ProcessState has the outcome.
			exited()
		}
	}()
	return <-started
}

func pinThread(thread int, cpus []int) error {
	if len(cpus) == 0 {
		return nil
	}
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	if err := unix.SchedSetaffinity(thread, &set); err != nil {
		return fmt.Errorf("pin to cores %v, which must exist on this machine: %w", cpus, err)
	}
	return nil
}

// PinSelf keeps this process, and the threads that it makes later, on cpus.
func PinSelf(cpus []int) error {
	// A thread that is not pinned yet may make another, so go on until a pass
	// finds none that is new.
	pinned := map[string]bool{}
	for before := -1; before < len(pinned); {
		before = len(pinned)
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if err := pinThread(id, cpus); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
			pinned[thread.Name()] = true
		}
	}
	runtime.GOMAXPROCS(len(cpus))
	return nil
}

// AllowedCPUs lists the cores on which this process may run. It is empty on a
// system that cannot pin.
func AllowedCPUs() []int {
	var set unix.CPUSet
	if unix.SchedGetaffinity(0, &set) != nil {
		return nil
	}
	var cpus []int
	for cpu := 0; len(cpus) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus
}

// processUsage gives zeros for a process that has just ended.
func processUsage(pid int) (usage Usage) {
	// This is the clock that clock_getcpuclockid(3) gives. /proc only counts ticks.
	var spent unix.Timespec
	if unix.ClockGettime(int32(^pid<<3|2), &spent) == nil {
		usage.CPU = time.Duration(spent.Nano())
	}
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	sizes := map[string]*int64{"VmRSS:": &usage.RSS, "VmHWM:": &usage.PeakRSS}
	for line := range strings.Lines(string(status)) {
		if fields := strings.Fields(line); len(fields) > 1 && sizes[fields[0]] != nil {
			kib, _ := strconv.ParseInt(fields[1], 10, 64)
			*sizes[fields[0]] = kib << 10
		}
	}
	traffic, _ := os.ReadFile(fmt.Sprintf("/proc/%d/io", pid))
	for name, count := range map[string]*int64{"write_bytes": &usage.Written, "read_bytes": &usage.DiskRead, "rchar": &usage.Read, "syscr": &usage.ReadCalls} {
		_, rest, _ := strings.Cut("\n"+string(traffic), "\n"+name+":")
		_, _ = fmt.Sscan(rest, count)
	}
	return usage
}

// uncache drops a file from the page cache, which lets go only of what is on the disk.
func uncache(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := file.Sync(); err != nil {
		return err
	}
	return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
}
