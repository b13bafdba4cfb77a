package exp

import (
	"syscall"
	_ "unsafe"
)

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// One says that the node has one thread.
var One = F("ONE", 0) == 1

// Block makes a system call that is known to block.
//
//go:nosplit
func Block(trap, a, b, c, d, e, f uintptr) (uintptr, syscall.Errno) {
	entersyscallblock()
	r, _, errno := syscall.RawSyscall6(trap, a, b, c, d, e, f)
	exitsyscall()
	return r, errno
}
