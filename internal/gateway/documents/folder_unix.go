//go:build unix

package documents

import (
	"os"
	"syscall"
)

// inodeOf leaves out the device, since each client of a network disk numbers that itself.
func inodeOf(dir string) (uint64, error) {
	info, err := os.Stat(dir)
	if err != nil {
		return 0, err
	}
	return info.Sys().(*syscall.Stat_t).Ino, nil
}
