package node

import (
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// preferHugePages asks for huge pages under the first bytes of the heap. A step
// touches a dozen rows scattered over hundreds of megabytes, and with small pages
// each also misses the TLB, which is costly under a hypervisor. Most distributions
// give huge pages only on request, and Go does not ask. The advice stays on the
// addresses after the arrays are collected, and nothing is resident until it is used.
//
// Go clears the whole of a new array if any of its pages has been used before, which makes it resident.
// So the arrays are small, and all stay alive until the last is made, so that none takes another's place.
func preferHugePages(bytes int) {
	const pieceBytes = 8 << 20
	pieces := make([][]byte, bytes/pieceBytes)
	for i := range pieces {
		pieces[i] = make([]byte, pieceBytes)
		_ = unix.Madvise(pieces[i], unix.MADV_HUGEPAGE) // It is only advice.
	}
	runtime.KeepAlive(pieces)
	runtime.GC()
}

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
	if unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(max(timerSlack, time.Duration(knob("SLACK"))*time.Microsecond)), 0, 0, 0) == nil && relaxed() {
		if how, err := unix.SchedGetAttr(0, 0); err == nil && how.Policy == unix.SCHED_NORMAL {
			if knob("NORMAL") == 0 {
				how.Policy = unix.SCHED_BATCH
			}
			how.Runtime = uint64(knob("SLICE")) * 1000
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
