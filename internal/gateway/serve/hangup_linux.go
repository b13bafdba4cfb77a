package serve

import "golang.org/x/sys/unix"

// hasHungUp reports whether the client has closed or reset the connection, even if some of its input is still unread.
func (c *countedConn) hasHungUp() bool {
	return !holdsFor(c.socket, func(fd int) bool {
		for {
			if ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0); err != unix.EINTR {
				return ready <= 0
			}
		}
	})
}
