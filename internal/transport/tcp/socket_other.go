//go:build !linux

package tcp

import "net"

func ackDelayer(net.Conn) func() { return func() {} }

func writeWhatFits(*net.TCPConn, ...[]byte) int { return 0 }
