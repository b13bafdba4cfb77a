package node

import (
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may end a sleep. Go's own timers are no finer.
const timerSlack = 500 * time.Microsecond

// ShareCores has the node's threads interrupt each other less, if they outnumber its cores. After each
// fsync Go's monitor thread wakes fifty times, 20 µs apart, which was a sixth of a node's CPU. And
// a thread that is woken takes the core at once, only to find that the first was about to do its work.
//
// The monitor runs before main does, and can only inherit its settings. So the process starts
// over, and this must be called before anything else.
func ShareCores() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	relaxed := func() bool {
		slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		return err == nil && time.Duration(slack) >= timerSlack
	}
	self, err := os.Executable()
	if err != nil || runtime.NumCPU() >= leastThreads || relaxed() {
		return
	}
	// A real-time process keeps a slack of zero, and would start over for ever.
	if unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) == nil && relaxed() {
		if how, err := unix.SchedGetAttr(0, 0); err == nil && how.Policy == unix.SCHED_NORMAL {
			how.Policy = unix.SCHED_BATCH
			_ = unix.SchedSetAttr(0, how, 0)
		}
		_ = unix.Exec(self, os.Args, os.Environ()) // If either fails, the node only costs more.
	}
}

// touch makes memory resident without changing its contents. It fails on kernels before 5.14.
func touch(address, bytes uintptr) bool {
	_, _, errno := unix.Syscall(unix.SYS_MADVISE, address, bytes, unix.MADV_POPULATE_WRITE)
	return errno == 0
}
