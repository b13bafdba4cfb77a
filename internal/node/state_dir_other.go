//go:build !unix

package node

import "os"

func onOneFileSystem(_, _ os.FileInfo) bool { return false }
