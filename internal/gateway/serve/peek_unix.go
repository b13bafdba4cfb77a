//go:build unix

package serve

import (
	"net"
	"syscall"
)

// peekInput copies what a socket has to read, leaves it there, and returns its length. It does not block.
func peekInput(socket *net.TCPConn, into []byte) int {
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0
	}
	n := 0
	_ = raw.Control(func(fd uintptr) { n, _, _ = syscall.Recvfrom(int(fd), into, syscall.MSG_PEEK) }) // A socket that fails has no input.
	return max(n, 0)
}
