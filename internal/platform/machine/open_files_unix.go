//go:build unix

package machine

import "syscall"

// OpenFiles returns how many descriptors the process may have. Go has raised the soft limit to the hard one.
func OpenFiles() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return unlimitedFiles
	}
	return int(min(limit.Cur, unlimitedFiles))
}
