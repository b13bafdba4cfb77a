package loop

import (
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// yieldCore lets the other threads that are waiting for this core run first.
func yieldCore() { _, _, _ = syscall.RawSyscall(syscall.SYS_SCHED_YIELD, 0, 0, 0) }

// bells are files that a goroutine makes readable itself, in order to be woken together with the readers of sockets.
var bells = sync.Pool{New: func() any {
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil
	}
	bell, _ := os.NewFile(uintptr(fd), "bell").SyscallConn() // It fails only for a nil file.
	return bell
}}

var ring = []byte{1, 0, 0, 0, 0, 0, 0, 0}

// awaitPoll returns once Go has polled the network, which it does only when it has nothing to run, or after 10 ms.
func awaitPoll() {
	bell, ok := bells.Get().(syscall.RawConn)
	if !ok {
		return
	}
	defer bells.Put(bell)
	rung := false
	_ = bell.Read(func(fd uintptr) (done bool) {
		if rung {
			return true
		}
		rung = true
		_, err := unix.Write(int(fd), ring)
		return err != nil
	})
}
