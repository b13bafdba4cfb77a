//go:build !linux

package direct

import "github.com/cockroachdb/pebble/v2/vfs"

func Set(vfs.File, bool) bool { return false }
