//go:build unix

package node

import (
	"os"
	"syscall"
)

func onOneFileSystem(a, b os.FileInfo) bool {
	return a != nil && b != nil && a.Sys().(*syscall.Stat_t).Dev == b.Sys().(*syscall.Stat_t).Dev
}
