package direct

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Set turns direct I/O on or off for an open file, and reports whether that was possible.
func Set(file vfs.File, on bool) bool {
	if file.Fd() == vfs.InvalidFd {
		return false
	}
	flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0)
	flags &^= unix.O_DIRECT
	if on {
		flags |= unix.O_DIRECT
	}
	if err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_SETFL, flags)
	}
	return err == nil
}
