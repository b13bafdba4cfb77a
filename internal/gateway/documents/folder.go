package documents

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/millrace-io/millrace/internal/storage/folder"
)

// maxFolderCalls bounds the threads that a network disk can hold.
const maxFolderCalls = 64

// InFolder returns a store in a folder that exists.
func InFolder(dir string) Store { return inFolder{dir, make(chan struct{}, maxFolderCalls)} }

type inFolder struct {
	dir   string
	calls chan struct{}
}

// path spreads the objects over 1,024 folders. The marker lies above those, where an operator finds it.
func (f inFolder) path(object string) string {
	if strings.HasPrefix(object, markerPrefix) {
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
		if err := os.Mkdir(filepath.Dir(path), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
		if err != nil {
			return err
		}
		_, err = io.Copy(file, content)
		return errors.Join(err, file.Sync(), file.Close(), folder.Sync(vfs.Default, filepath.Dir(path)), folder.Sync(vfs.Default, f.dir))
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

func (f inFolder) Location(ctx context.Context) (uint32, error) {
	var inode uint64
	if err := f.call(ctx, func() (err error) {
		inode, err = inodeOf(f.dir)
		return err
	}); err != nil {
		return 0, err
	}
	return crc32.ChecksumIEEE(binary.BigEndian.AppendUint64(nil, inode)), nil
}
