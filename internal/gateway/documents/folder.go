package documents

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/millrace-io/millrace/internal/storage/folder"
)

// maxFolderCalls bounds the threads that a network disk can hold.
const maxFolderCalls = 64

// InFolder returns a store in a folder that exists.
func InFolder(dir string) Store {
	return inFolder{dir, make(chan struct{}, maxFolderCalls), new(mounted)}
}

type inFolder struct {
	dir     string
	calls   chan struct{}
	mounted *mounted
}

// mounted is the folder to which the path has last led. It is kept open, so that no clone of its disk can get the same device number.
type mounted struct {
	sync.Mutex
	folder *os.File
	info   fs.FileInfo
	count  uint64
}

// path spreads the objects over 1,024 folders. Markers and sentinels lie above those, where an operator finds them.
func (f inFolder) path(object string) string {
	if strings.HasPrefix(object, markerPrefix) || strings.HasPrefix(object, sentinelPrefix) {
		return filepath.Join(f.dir, object)
	}
	return filepath.Join(f.dir, object[:2], object)
}

// call stops waiting when ctx ends, since a call to a network disk cannot be cancelled.
func (f inFolder) call(ctx context.Context, do func() error) error {
	ended := make(chan error, 1)
	select {
	case f.calls <- struct{}{}:
		go func() {
			defer func() { <-f.calls }()
			ended <- do()
		}()
	case <-ctx.Done():
	}
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
		return fmt.Errorf("%s: %w", f.dir, ctx.Err())
	}
}

func (f inFolder) Put(ctx context.Context, object string, content *io.SectionReader) error {
	path := f.path(object)
	return f.call(ctx, func() error {
		isAtTop := filepath.Dir(path) == filepath.Clean(f.dir)
		if !isAtTop {
			if err := os.Mkdir(filepath.Dir(path), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
				return err
			}
		}
		file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
		if err != nil {
			return err
		}
		_, err = io.Copy(file, content)
		err = errors.Join(err, file.Sync(), file.Close(), folder.Sync(vfs.Default, filepath.Dir(path)))
		if isAtTop {
			return err
		}
		return errors.Join(err, folder.Sync(vfs.Default, f.dir))
	})
}

func (f inFolder) Open(ctx context.Context, object string) (io.ReadCloser, error) {
	var file *os.File // One that is opened too late is closed by its finalizer.
	if err := f.call(ctx, func() (err error) {
		file, err = os.Open(f.path(object))
		return err
	}); err != nil {
		return nil, err
	}
	return file, nil
}

func (f inFolder) Remove(ctx context.Context, object string) error {
	path := f.path(object)
	return f.call(ctx, func() error {
		switch err := os.Remove(path); {
		case errors.Is(err, fs.ErrNotExist):
			return nil
		case err != nil:
			return err
		}
		return folder.Sync(vfs.Default, filepath.Dir(path))
	})
}

func (f inFolder) List(ctx context.Context, prefix string) ([]string, error) {
	var objects []string
	if err := f.call(ctx, func() error {
		entries, err := os.ReadDir(f.dir)
		for _, entry := range entries {
			if strings.HasPrefix(entry.Name(), prefix) {
				objects = append(objects, entry.Name())
			}
		}
		return err
	}); err != nil {
		return nil, err
	}
	return objects, nil
}

func (f inFolder) Mount(ctx context.Context) (uint64, error) {
	var count uint64
	if err := f.call(ctx, func() (err error) {
		count, err = f.mounted.follow(f.dir)
		return err
	}); err != nil {
		return 0, err
	}
	return count, nil
}

// follow returns how many times the path has led to another folder than before.
func (m *mounted) follow(dir string) (uint64, error) {
	opened, err := os.Open(dir)
	if err != nil {
		return 0, err
	}
	info, err := opened.Stat()
	m.Lock()
	defer m.Unlock()
	if err == nil && !os.SameFile(info, m.info) {
		m.info = info
		m.count++
		if runtime.GOOS != "windows" { // There an open folder cannot be deleted.
			m.folder, opened = opened, m.folder
		}
	}
	_ = opened.Close() // Nothing was written, and it may be nil.
	return m.count, err
}
