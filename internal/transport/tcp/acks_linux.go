package tcp

import (
	"net"

	"golang.org/x/sys/unix"
)

// ackDelayer returns a function to call before each read. On a socket that hardly ever
// answers, Linux sends a packet of its own for every one that is read. This has it wait for
// a second one, and the setting lapses whenever none comes.
func ackDelayer(socket net.Conn) func() {
	raw, _ := socket.(*net.TCPConn).SyscallConn() // It fails only for a nil socket.
	set := func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) }
	return func() { _ = raw.Control(set) }
}
