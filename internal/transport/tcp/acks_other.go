//go:build !linux

package tcp

import "net"

func ackDelayer(net.Conn) func() { return func() {} }
