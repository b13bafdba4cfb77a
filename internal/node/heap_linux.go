package node

import "golang.org/x/sys/unix"

// touch makes memory resident and leaves what it holds alone. Kernels before 5.14 cannot.
func touch(address, bytes uintptr) bool {
	_, _, errno := unix.Syscall(unix.SYS_MADVISE, address, bytes, unix.MADV_POPULATE_WRITE)
	return errno == 0
}
