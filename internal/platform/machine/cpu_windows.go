package machine

import (
	"syscall"
	"time"
)

// CPUTime returns how much this process has used.
func CPUTime() time.Duration {
	var created, exited, kernel, user syscall.Filetime
	// Neither call can fail for the calling process.
	self, _ := syscall.GetCurrentProcess()
	_ = syscall.GetProcessTimes(self, &created, &exited, &kernel, &user)
	return durationOf(kernel) + durationOf(user)
}

// durationOf converts a count of intervals of 100 ns.
func durationOf(t syscall.Filetime) time.Duration {
	return time.Duration(int64(t.HighDateTime)<<32|int64(t.LowDateTime)) * 100
}
