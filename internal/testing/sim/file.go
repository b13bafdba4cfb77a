package sim

import (
	"io"
	"io/fs"
	"path"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A file is an open inode: a vfs.File.
type file struct {
	volume *volume
	inode  *inode
	name   string
	offset int64
}

func (f *file) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.offset)
	f.offset += int64(n)
	if n > 0 {
		err = nil
	}
	return n, err
}

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	f.volume.use(f.name)
	f.volume.mu.Lock()
	defer f.volume.mu.Unlock()
	if fails := f.volume.unreadable; fails != nil && fails(f.name, f.inode) {
		return 0, &fs.PathError{Op: "read", Path: f.name, Err: syscall.EIO}
	}
	n := copy(p, f.inode.data[min(int(offset), len(f.inode.data)):])
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (f *file) Write(p []byte) (int, error) {
	n, err := f.WriteAt(p, f.offset)
	f.offset += int64(n)
	return n, err
}

func (f *file) WriteAt(p []byte, offset int64) (n int, err error) {
	err = f.volume.change(writing, f.name, func() error {
		err := f.reserve(int(offset) + len(p))
		n = len(p)
		if err != nil {
			n = max(0, f.inode.reserved-int(offset))
		}
		if n > 0 {
			f.inode.write(int(offset), p[:n])
		}
		return err
	})
	return n, err
}

func (f *file) Preallocate(offset, length int64) error {
	return f.volume.change(writing, f.name, func() error { return f.reserve(int(offset + length)) })
}

func (f *file) reserve(size int) (err error) {
	if size > f.inode.reserved {
		err = f.volume.claim(f.name)
		if err == nil {
			f.inode.reserved = size
		}
	}
	return err
}

func (f *file) Sync() error {
	return f.volume.change(syncing, f.name, func() error {
		ofLog := path.Base(path.Dir(f.name)) == "log"
		if ofLog && f.volume.space.dead {
			return syscall.EIO
		}
		f.inode.cheated = f.volume.skipsSyncs && ofLog
		if !f.inode.cheated {
			f.inode.sync()
		}
		return nil
	})
}

func (f *file) Stat() (vfs.FileInfo, error) {
	f.volume.mu.Lock()
	defer f.volume.mu.Unlock()
	return fileInfo{path.Base(f.name), int64(len(f.inode.data)), f.inode.isDir()}, nil
}

func (f *file) SyncData() error           { return f.Sync() }
func (*file) SyncTo(int64) (bool, error)  { return false, nil }
func (*file) Prefetch(int64, int64) error { return nil }
func (*file) Fd() uintptr                 { return vfs.InvalidFd }
func (*file) Close() error                { return nil }

type fileInfo struct {
	name string
	size int64
	dir  bool
}

func (i fileInfo) Name() string         { return i.name }
func (i fileInfo) Size() int64          { return i.size }
func (i fileInfo) IsDir() bool          { return i.dir }
func (fileInfo) ModTime() time.Time     { return time.Time{} }
func (fileInfo) Sys() any               { return nil }
func (fileInfo) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }

func (i fileInfo) Mode() fs.FileMode {
	if i.dir {
		return fs.ModeDir
	}
	return 0
}
