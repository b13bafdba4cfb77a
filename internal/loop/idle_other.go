//go:build !linux

package loop

func coreTicks() (idle, total int64) { return 0, 0 }
