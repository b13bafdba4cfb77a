package engine

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/millrace-io/millrace/internal/storage/folder"
)

// replaceFile writes a small file atomically and durably.
func replaceFile(fs vfs.FS, path, text string) error {
	if err := fs.MkdirAll(fs.PathDir(path), 0o755); err != nil {
		return err
	}
	file, err := fs.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = io.WriteString(file, text)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fs.Rename(path+".new", path); err != nil {
		return err
	}
	return folder.Sync(fs, fs.PathDir(path))
}
