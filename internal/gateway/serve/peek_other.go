//go:build !unix

package serve

import "net"

// hasInput cannot tell on this system, so all the connections that wait count as silent.
func hasInput(*net.TCPConn) bool { return false }
