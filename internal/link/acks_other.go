//go:build !linux

package link

import "net"

func ackDelayer(net.Conn) func() { return func() {} }
