package serve

import (
	"math"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// unplug binds a listening socket to an interface that does not exist. New connections then find no listener, while the
// backlog and the handshakes under way are kept. Before Linux 5.7 that needs a privilege.
func unplug(listener *net.TCPListener) bool {
	return holdsFor(listener, func(fd int) bool {
		return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, math.MaxInt32) == nil
	})
}

func hasBacklog(listener *net.TCPListener) bool {
	return holdsFor(listener, func(fd int) bool {
		ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
		return ready > 0 || err == unix.EINTR
	})
}

// holdsFor reports false for a socket that is closed.
func holdsFor(socket syscall.Conn, try func(fd int) bool) (ok bool) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { ok = try(int(fd)) })
	}
	return ok
}
