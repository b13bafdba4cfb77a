package tcp

import (
	"net"

	"golang.org/x/sys/unix"
)

// ackDelayer returns a function to call before each read. On a socket that hardly ever answers,
// Linux acknowledges every packet with a packet of its own. The function makes it wait for a second
// packet. It must be called again and again, because the kernel resets the option.
func ackDelayer(socket net.Conn) func() {
	raw, _ := socket.(*net.TCPConn).SyscallConn() // It fails only for a nil socket.
	set := func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) }
	return func() { _ = raw.Control(set) }
}

// writeWhatFits writes without waiting, and returns how many bytes the socket took. The next ordinary write finds any error.
func writeWhatFits(socket *net.TCPConn, parts ...[]byte) (written int) {
	raw, _ := socket.SyscallConn()
	_ = raw.Control(func(fd uintptr) { written, _ = unix.Writev(int(fd), parts) })
	return max(0, written)
}
