//go:build !linux

package node

func touch(_, _ uintptr) bool { return false }
