package store

import (
	"errors"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/millrace-io/millrace/internal/storage/direct"
)

const uncachedWriteBytes = 512 << 10

// An uncachedFile writes a sorted file past the page cache, apart from its end. That takes a fraction of the CPU time,
// and leaves the cache to the files that are read. It must be synced once, after its last write.
type uncachedFile struct {
	vfs.File
	pace    func()
	direct  bool
	buffer  *[]byte
	pending int
}

var uncachedBuffers = sync.Pool{New: func() any { return new(direct.Buffer(uncachedWriteBytes)) }}

func newUncachedFile(file vfs.File, pace func()) *uncachedFile {
	return &uncachedFile{File: file, pace: pace, direct: direct.Set(file, true), buffer: uncachedBuffers.Get().(*[]byte)}
}

func (f *uncachedFile) Write(p []byte) (written int, err error) {
	f.pace()
	for written < len(p) && err == nil {
		n := copy((*f.buffer)[f.pending:], p[written:])
		f.pending += n
		written += n
		if f.pending == uncachedWriteBytes {
			err = f.flush()
		}
	}
	return written, err
}

func (f *uncachedFile) flush() error {
	data := (*f.buffer)[:f.pending]
	f.pending = 0
	n, err := f.File.Write(data)
	// A file system may take the flag and still refuse the writes, or need a larger alignment.
	if errors.Is(err, syscall.EINVAL) && f.endDirect() {
		_, err = f.File.Write(data[n:])
	}
	return err
}

func (f *uncachedFile) endDirect() (ended bool) {
	ended = f.direct && direct.Set(f.File, false)
	f.direct = false
	return ended
}

func (f *uncachedFile) Sync() error {
	f.endDirect() // The end of the file is not aligned.
	if err := f.flush(); err != nil {
		return err
	}
	return f.File.Sync()
}

func (f *uncachedFile) Close() error {
	if f.buffer != nil {
		uncachedBuffers.Put(f.buffer)
		f.buffer = nil
	}
	return f.File.Close()
}
