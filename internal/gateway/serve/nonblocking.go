package serve

import (
	"io"
	"net"
	"syscall"
	"time"
)

// errWouldWait is a temporary net.Error, after which TLS can go on reading.
var errWouldWait error = syscall.EAGAIN

// A nonblockingSocket is a socket as an event loop uses it. It never waits.
type nonblockingSocket struct {
	on bool
	// mayRead allows one system call. Without it a read finds nothing.
	mayRead bool
	// unsent is what has been written, and the kernel has had no room for.
	unsent []byte

	raw syscall.RawConn
	// receive and send work on data, and set the two results. They are kept, because they would be allocated for each use.
	receive, send func(fd uintptr)
	data          []byte
	moved         int
	err           error
}

func (s *nonblockingSocket) begin(socket *net.TCPConn) {
	s.on = true
	if s.raw == nil {
		s.raw, _ = socket.SyscallConn() // It fails only for a nil socket.
		s.receive = func(fd uintptr) { s.moved, s.err = receiveNow(fd, s.data) }
		s.send = func(fd uintptr) { s.moved, s.err = sendNow(fd, s.data) }
	}
}

func (s *nonblockingSocket) transfer(move func(fd uintptr), data []byte) (int, error) {
	s.data = data
	err := s.raw.Control(move)
	s.data = nil
	if err != nil {
		return 0, err
	}
	return s.moved, s.err
}

func (s *nonblockingSocket) Read(p []byte) (int, error) {
	if !s.mayRead {
		return 0, errWouldWait
	}
	s.mayRead = false
	n, err := s.transfer(s.receive, p)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

func (s *nonblockingSocket) Write(p []byte) (n int, err error) {
	if len(s.unsent) == 0 {
		n, err = s.transfer(s.send, p)
	}
	if err != nil && err != errWouldWait {
		return 0, err
	}
	s.unsent = append(s.unsent, p[n:]...)
	return len(p), nil
}

// sendRest sends what an event loop could not. It closes the connection if it fails.
func (c *countedConn) sendRest(timeout time.Duration) {
	if len(c.nonblocking.unsent) == 0 {
		return
	}
	_ = c.SetWriteDeadline(time.Now().Add(timeout + timeout/16)) // No earlier than a timeoutConn takes it to be.
	if _, err := c.Write(c.nonblocking.unsent); err != nil {
		_ = c.Close()
	}
	c.nonblocking.unsent = nil
}
