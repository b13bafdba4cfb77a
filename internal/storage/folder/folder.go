// Package folder makes changes to folders survive a loss of power. A synced file
// is still lost if the entry that names it was not synced too. It also keeps the account of their disk's free space.
package folder

import (
	"errors"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Sync makes the creations, removals and renamings in a folder durable.
func Sync(fs vfs.FS, path string) error {
	dir, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// Make creates a folder and its parents for their owner alone, and syncs them. An earlier process may
// have created them and died, so it syncs those that exist as well.
func Make(fs vfs.FS, path string) error {
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	if err := errors.Join(Sync(fs, path), Sync(fs, fs.PathDir(path))); err != nil {
		return err
	}
	// Folders further up may be unreadable or on a read-only file system. In that case they were
	// not created here, and need no sync.
	for path = fs.PathDir(path); path != fs.PathDir(path); path = fs.PathDir(path) {
		if err := Sync(fs, fs.PathDir(path)); err != nil && !isForeign(err) {
			return err
		}
	}
	return nil
}

// RenameUnlessTaken gives a file another name, or returns os.ErrExist if that is taken. The file may keep its old name too.
// On a file system without hard links, another writer can come between the check and the renaming.
func RenameUnlessTaken(fs vfs.FS, from, to string) error {
	if err := fs.Link(from, to); err == nil || errors.Is(err, os.ErrExist) {
		return err
	}
	if _, err := fs.Stat(to); err == nil {
		return os.ErrExist
	}
	return fs.Rename(from, to)
}

func isForeign(err error) bool {
	return errors.Is(err, syscall.EACCES) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL)
}
