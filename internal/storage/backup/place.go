package backup

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/millrace-io/millrace/internal/storage/folder"
)

// A Place holds files, and further places. It is a folder on a disk, or a prefix in a bucket.
type Place interface {
	// Sub returns a place inside this one, which need not exist yet.
	Sub(name string) Place
	// Create begins a file. node tells apart two writers of the same file, since two replicas may write one part.
	Create(name string, node uint64) (Upload, error)
	// Open returns fs.ErrNotExist if the file is known to be missing.
	Open(name string) (io.ReadCloser, error)
	// List returns the names of the files and places, in no order. Unless before is empty, it leaves out those from there on.
	List(before string) ([]string, error)
	// ListAfter returns as many of the first names after some other as one request gives, in no order, and whether more may follow.
	ListAfter(after string) (names []string, more bool, err error)
	// Has reports whether a file is there now. Open may rely on a cache which says that it is not.
	Has(name string) (bool, error)
	// Remove deletes a file, if there is one.
	Remove(name string) error
	// String returns its path or its URL.
	fmt.Stringer
}

// An Upload is a file that is being written. It gets its name only once it is complete and durable.
type Upload interface {
	io.Writer
	// Commit ends the file. If that fails, it removes what was written, as far as it can. It keeps a file that it finds
	// under that name, since a second writer has either the same rows, or those of a shard that has lost writes since.
	Commit() error
	// Abort removes what was written, as far as it can.
	Abort()
}

// OnDisk returns a folder as a Place.
func OnDisk(fs vfs.FS, dir string) Place { return diskPlace{fs, dir} }

type diskPlace struct {
	fs  vfs.FS
	dir string
}

func (p diskPlace) Sub(name string) Place { return diskPlace{p.fs, p.path(name)} }

func (p diskPlace) path(name string) string { return p.fs.PathJoin(p.dir, name) }

func (p diskPlace) String() string { return p.dir }

func (p diskPlace) Open(name string) (io.ReadCloser, error) { return p.fs.Open(p.path(name)) }

func (p diskPlace) List(before string) ([]string, error) {
	names, err := p.fs.List(p.dir)
	return slices.DeleteFunc(names, func(name string) bool { return before != "" && name >= before }), err
}

func (p diskPlace) ListAfter(after string) ([]string, bool, error) {
	names, err := p.fs.List(p.dir)
	return slices.DeleteFunc(names, func(name string) bool { return name <= after }), false, err
}

// Has lists the folder, for which NFS asks its server. It remembers for up to a minute that a name was missing.
func (p diskPlace) Has(name string) (bool, error) {
	names, err := p.fs.List(p.dir)
	found := slices.Contains(names, name)
	if errors.Is(err, os.ErrPermission) { // A node need not be allowed to list.
		_, err = p.fs.Stat(p.path(name))
		found = err == nil
	}
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return found, err
}

// Remove syncs the folder, so that files are gone in the order of their removal.
func (p diskPlace) Remove(name string) error {
	if err := p.fs.Remove(p.path(name)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return folder.Sync(p.fs, p.dir)
}

func (p diskPlace) Create(name string, node uint64) (Upload, error) {
	if err := folder.Make(p.fs, p.dir); err != nil {
		return nil, err
	}
	tempPath := p.path(fmt.Sprintf(".%s.node-%d", name, node))
	file, err := p.fs.Create(tempPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if p.fs == vfs.Default {
		// The folder is private already. The file's own mode protects a copy of it too, but some
		// network file systems do not let it be changed.
		_ = os.Chmod(tempPath, 0o600)
	}
	return diskUpload{file, p, tempPath, p.path(name)}, nil
}

type diskUpload struct {
	vfs.File
	place          diskPlace
	tempPath, path string
}

func (u diskUpload) Commit() error {
	fs := u.place.fs
	err := errors.Join(u.Sync(), u.Close())
	if err == nil {
		err = folder.RenameUnlessTaken(fs, u.tempPath, u.path)
	}
	_ = fs.Remove(u.tempPath) // A temporary file that stays is never read.
	if err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	return folder.Sync(fs, u.place.dir) // An earlier writer may have died before it did this.
}

func (u diskUpload) Abort() {
	_ = u.Close()
	_ = u.place.fs.Remove(u.tempPath)
}
