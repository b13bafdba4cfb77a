//go:build !linux

package node

// ShareCores does nothing except on Linux.
func ShareCores() {}

func touch(_, _ uintptr) bool { return false }
