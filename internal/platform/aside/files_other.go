//go:build !linux || !(amd64 || arm64)

package aside

import "github.com/cockroachdb/pebble/v2/vfs"

// Supported says whether the files of FS step aside on this platform.
const Supported = false

// FS is the machine's file system.
var FS = vfs.Default

func readCached(uintptr, []byte, int64) int { return 0 }
