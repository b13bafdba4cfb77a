//go:build !linux

package node

func preferHugePages(int) {}

// ShareCores does nothing but on Linux.
func ShareCores() {}

func touch(_, _ uintptr) bool { return false }
