// Package aside has a goroutine step aside while it waits for the disk.
//
// The problem: Go expects a system call to be short, and lets nothing else run in its caller's place until a monitor has
// noticed otherwise. That takes from 1 to 20 ms. A node that runs one goroutine at a time would stand still for so long at each sync.
//
// So these files tell Go beforehand that a call will block. They make the same calls as ordinary files do, except that a read
// first asks the page cache alone.
package aside

import "github.com/cockroachdb/pebble/v2/vfs"

type syncedWriter interface {
	writeAtAndSync(p []byte, offset int64) error
}

// WriteAtAndSync calls WriteAt and then SyncData. A file of this package does not wait for a turn between the two.
func WriteAtAndSync(f vfs.File, p []byte, offset int64) error {
	if f, ok := f.(syncedWriter); ok {
		return f.writeAtAndSync(p, offset)
	}
	if _, err := f.WriteAt(p, offset); err != nil {
		return err
	}
	return f.SyncData()
}

// A CachedReader is a file that stands in for the page cache, in a test.
type CachedReader interface {
	ReadCached(p []byte, offset int64) int
}

// ReadCached returns how much of a buffer it could fill without waiting for the disk. A file that cannot tell is read as usual.
// The file must stay open meanwhile.
func ReadCached(f vfs.File, p []byte, offset int64) int {
	if f, ok := f.(CachedReader); ok {
		return f.ReadCached(p, offset)
	}
	if fd := f.Fd(); Supported && fd != vfs.InvalidFd {
		return readCached(fd, p, offset)
	}
	n, _ := f.ReadAt(p, offset) // The caller reads the rest again.
	return n
}
