//go:build amd64 || arm64

package aside

import (
	"syscall"
	"unsafe"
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
	n, _, errno = syscall.RawSyscall6(c.trap, fd, uintptr(unsafe.Pointer(c.data))+c.number, c.third, c.fourth, 0, 0)
	if c.thenSync && errno == 0 && n == c.third {
		for errno = syscall.EINTR; errno == syscall.EINTR; {
			_, _, errno = syscall.RawSyscall6(syscall.SYS_FDATASYNC, fd, 0, 0, 0, 0, 0)
		}
	}
	exitsyscall()
	return n, errno
}
