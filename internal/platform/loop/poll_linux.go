package loop

import (
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

var bells = sync.Pool{New: func() any {
	fd, _ := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	raw, _ := os.NewFile(uintptr(fd), "bell").SyscallConn()
	return raw
}}

var ring = []byte{1, 0, 0, 0, 0, 0, 0, 0}

// pollYield returns once Go has had nothing else to run, and has polled the network.
func pollYield() {
	bell := bells.Get().(syscall.RawConn)
	rung := false
	_ = bell.Read(func(fd uintptr) bool {
		if rung {
			return true
		}
		rung = true
		_, _ = unix.Write(int(fd), ring)
		return false
	})
	bells.Put(bell)
}
