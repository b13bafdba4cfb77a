//go:build linux || darwin

package loop

import (
	"time"

	"golang.org/x/sys/unix"
)

// Uptime implements Runtime.
func (*System) Uptime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &now) // Every kernel that Go runs on has this clock.
	return time.Duration(now.Nano())
}
