//go:build amd64 || arm64

package aside

import (
	"errors"
	"io"
	"os"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Supported says whether the files of FS step aside on this platform.
const Supported = true

// FS is the machine's file system.
var FS vfs.FS = fileSystem{vfs.Default}

type fileSystem struct{ vfs.FS }

func (fs fileSystem) Unwrap() vfs.FS { return fs.FS }

func (fs fileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return wrap(fs.FS.Create(name, category))
}

func (fs fileSystem) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return wrap(fs.FS.Open(name, options...))
}

func (fs fileSystem) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return wrap(fs.FS.OpenReadWrite(name, category, options...))
}

func (fs fileSystem) OpenDir(name string) (vfs.File, error) { return wrap(fs.FS.OpenDir(name)) }

// Remove leaves folders, and the wording of errors, to the ordinary call.
func (fs fileSystem) Remove(name string) error {
	if path, err := syscall.BytePtrFromString(name); err == nil {
		here := unix.AT_FDCWD
		if _, errno := block(uintptr(here), &call{trap: unix.SYS_UNLINKAT, data: path}); errno == 0 {
			return nil
		}
	}
	return fs.FS.Remove(name)
}

// An osFile is what vfs.Default opens.
type osFile interface {
	vfs.File
	syscall.Conn
	Name() string
}

type file struct {
	osFile
	// raw keeps the descriptor from being closed during a call.
	raw syscall.RawConn
}

func wrap(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	inner := f.(osFile)
	raw, _ := inner.SyscallConn() // It fails only for a nil file.
	return &file{inner, raw}, nil
}

func (f *file) do(operation string, c call) (int, error) {
	var n uintptr
	errno := syscall.EINTR
	closed := f.raw.Control(func(fd uintptr) {
		for errno == syscall.EINTR {
			n, errno = block(fd, &c)
		}
	})
	switch {
	case closed != nil:
		return 0, &os.PathError{Op: operation, Path: f.Name(), Err: os.ErrClosed}
	case errno != 0:
		return 0, &os.PathError{Op: operation, Path: f.Name(), Err: errno}
	}
	return int(n), nil
}

// transfer repeats a call until it has read or written all of p. It returns atEnd if one makes no progress.
func (f *file) transfer(operation string, c call, p []byte, offset int64, atEnd error) (done int, _ error) {
	for {
		c.data = unsafe.SliceData(p[done:])
		c.third = uintptr(len(p) - done)
		c.fourth = uintptr(offset) + uintptr(done)
		n, err := f.do(operation, c)
		done += n
		if err != nil || done == len(p) {
			return done, err
		}
		if n == 0 {
			return done, atEnd
		}
	}
}

func readCached(fd uintptr, p []byte, offset int64) int {
	if offset < 0 { // To this call, -1 is the file's own position.
		return 0
	}
	cached, _ := unix.Preadv2(int(fd), [][]byte{p}, offset, unix.RWF_NOWAIT)
	return max(0, cached)
}

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	cached := 0
	_ = f.raw.Control(func(fd uintptr) { cached = readCached(fd, p, offset) })
	if cached == len(p) {
		return cached, nil
	}
	n, err := f.transfer("read", call{trap: unix.SYS_PREAD64}, p[cached:], offset+int64(cached), io.EOF)
	return cached + n, err
}

func (f *file) Write(p []byte) (int, error) {
	return f.transfer("write", call{trap: unix.SYS_WRITE}, p, 0, io.ErrShortWrite)
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	return f.transfer("write", call{trap: unix.SYS_PWRITE64}, p, offset, io.ErrShortWrite)
}

func (f *file) writeAtAndSync(p []byte, offset int64) error {
	_, err := f.transfer("write and sync", call{trap: unix.SYS_PWRITE64, thenSync: true}, p, offset, io.ErrShortWrite)
	return err
}

func (f *file) Sync() error {
	_, err := f.do("sync", call{trap: unix.SYS_FSYNC})
	return err
}

func (f *file) SyncData() error {
	_, err := f.do("sync", call{trap: unix.SYS_FDATASYNC})
	return err
}

// SyncTo waits for the writes that its last call has begun, and begins the rest. It makes nothing durable.
func (f *file) SyncTo(length int64) (fullSync bool, _ error) {
	const how = unix.SYNC_FILE_RANGE_WAIT_BEFORE | unix.SYNC_FILE_RANGE_WRITE
	_, err := f.do("sync", call{trap: unix.SYS_SYNC_FILE_RANGE, third: uintptr(length), fourth: how})
	if errors.Is(err, errors.ErrUnsupported) {
		return f.osFile.SyncTo(length)
	}
	return false, err
}
