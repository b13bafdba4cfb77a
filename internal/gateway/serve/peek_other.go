//go:build !unix

package serve

import "net"

// peekInput cannot tell on this system, so all the connections that wait count as silent.
func peekInput(*net.TCPConn, []byte) int { return 0 }
