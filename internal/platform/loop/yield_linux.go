package loop

import "syscall"

// yieldCore lets the other threads that are waiting for this core run first.
func yieldCore() { _, _, _ = syscall.RawSyscall(syscall.SYS_SCHED_YIELD, 0, 0, 0) }
