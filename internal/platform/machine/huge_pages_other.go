//go:build !linux

package machine

// PreferHugePages does nothing except on Linux.
func PreferHugePages(int) {}
