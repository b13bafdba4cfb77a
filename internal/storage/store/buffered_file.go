package store

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const bufferedReadBytes = 64 << 10

// A bufferedFile turns the reads of a compaction or a scrub, which take one block after another, into few system calls.
// It has one reader, and its contents do not change.
type bufferedFile struct {
	vfs.File
	buffer *[bufferedReadBytes]byte
	// The buffer has the file's bytes from one offset up to another.
	from, to int64
}

var readBuffers = sync.Pool{New: func() any { return new([bufferedReadBytes]byte) }}

func (f *bufferedFile) ReadAt(p []byte, offset int64) (int, error) {
	end := offset + int64(len(p))
	if f.buffer == nil {
		f.buffer = readBuffers.Get().(*[bufferedReadBytes]byte)
	}
	if (offset < f.from || end > f.to) && len(p) < bufferedReadBytes {
		n, _ := f.File.ReadAt(f.buffer[:], offset) // An error that concerns p comes again below.
		f.from = offset
		f.to = offset + int64(n)
	}
	if offset < f.from || end > f.to {
		return f.File.ReadAt(p, offset)
	}
	return copy(p, f.buffer[offset-f.from:]), nil
}

func (f *bufferedFile) Close() error {
	if f.buffer != nil {
		readBuffers.Put(f.buffer)
	}
	*f = bufferedFile{File: f.File}
	return f.File.Close()
}
