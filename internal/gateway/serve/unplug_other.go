//go:build !linux

package serve

import "net"

func unplug(*net.TCPListener) bool { return false }

func hasBacklog(*net.TCPListener) bool { return false }
