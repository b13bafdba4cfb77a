//go:build amd64 || arm64

package aside

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Go keeps these two for programs such as gVisor, and has promised not to change them (go.dev/issue/67401).

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// A call is a system call whose first argument is a file. The second is data if that is set, and otherwise number.
type call struct {
	trap                  uintptr
	data                  *byte
	number, third, fourth uintptr
	// thenSync has a write of third bytes followed by fdatasync, if it has written them all.
	thenSync bool
}

// block makes a call while another thread runs the other goroutines. The stack must not grow meanwhile.
//
//go:nosplit
//go:norace
//go:noinline
func block(fd uintptr, c *call) (n uintptr, errno syscall.Errno) {
	entersyscallblock()
	hurried := c.thenSync && c.third >= leastHurriedBytes && reschedule(unix.SCHED_BATCH, unix.SCHED_NORMAL, shortSliceNanoseconds)
	n, _, errno = syscall.RawSyscall6(c.trap, fd, uintptr(unsafe.Pointer(c.data))+c.number, c.third, c.fourth, 0, 0)
	if c.thenSync && errno == 0 && n == c.third {
		for errno = syscall.EINTR; errno == syscall.EINTR; {
			_, _, errno = syscall.RawSyscall6(syscall.SYS_FDATASYNC, fd, 0, 0, 0, 0, 0)
		}
	}
	if hurried {
		reschedule(unix.SCHED_NORMAL, unix.SCHED_BATCH, 0)
	}
	exitsyscall()
	return n, errno
}

// A write of less than leastHurriedBytes is a quiet node's, whose replies would only be delayed by it.
const leastHurriedBytes = 16 << 10

// A write with its sync goes to the disk up to three times, and needs the core for a moment after each. A node's threads do not
// interrupt each other (see node.ShareCores), so it would wait for the end of a time slice each time. Linux lets an ordinary
// thread with a shorter slice go first.
const shortSliceNanoseconds = 100_000

// reschedule reports whether the calling thread had one policy, and now has another.
//
//go:nosplit
//go:norace
//go:nocheckptr
func reschedule(from, to uint32, slice uint64) bool {
	var how unix.SchedAttr
	_, _, errno := syscall.RawSyscall6(unix.SYS_SCHED_GETATTR, 0, uintptr(unsafe.Pointer(&how)), unix.SizeofSchedAttr, 0, 0, 0)
	if errno != 0 || how.Policy != from {
		return false
	}
	how.Policy = to
	how.Runtime = slice
	_, _, errno = syscall.RawSyscall6(unix.SYS_SCHED_SETATTR, 0, uintptr(unsafe.Pointer(&how)), 0, 0, 0, 0)
	return errno == 0
}
