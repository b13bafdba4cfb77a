//go:build unix

package serve

import (
	"net"
	"syscall"
)

// hasInput reports whether a socket has bytes to read, and leaves them there. It does not block.
func hasInput(socket *net.TCPConn) bool {
	raw, err := socket.SyscallConn()
	if err != nil {
		return false
	}
	n := 0
	_ = raw.Control(func(fd uintptr) { n, _, _ = syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK) }) // A socket that fails has no input.
	return n > 0
}
