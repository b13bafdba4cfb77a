package sim

import (
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A volume is a machine's files as one process sees them: a vfs.FS.
//
// Pebble's own crashable one would not do. It tears files in map order, copies a
// whole file at each sync, and cannot carry unsynced writes over a kill to lose
// them in a later power cut.
type volume struct {
	mu    sync.Mutex
	root  *inode
	space *space
	// before is called ahead of each change, without the lock.
	before func(fileOp)
	// onUse, if set, is called ahead of each change and each read.
	onUse func(name string)
	trap  *trap
	// unreadable, if set, says whether reading a file gives an input/output error.
	unreadable func(name string, file *inode) bool
	// skipsSyncs breaks the Raft log on purpose.
	skipsSyncs bool
}

type fileOp int

const (
	writing fileOp = iota
	syncing
	// removing is kept from traps, since Pebble's deletions race with its other work.
	removing
)

// space is how full a disk is. It is set by faults, whatever the files hold.
type space struct {
	// A scarce disk has next to no room. A tight one has only just begun to use its reserve, and a low one is about to.
	scarce, tight, low bool
	// left, unless it is zero, is the free space in bytes.
	left uint64
	// Once the disk is filling, only so many more claims for room succeed.
	filling bool
	claims  int
	// A cramped disk takes the log, but has no room for a copy of a shard.
	cramped bool
	// jammed is how many more folders cannot be renamed, for want of room in the one that lists them.
	jammed int
	// dead makes each sync of the Raft log fail.
	dead bool
}

func (s *space) claim() error {
	s.claims--
	if s.filling && s.claims < 0 {
		return syscall.ENOSPC
	}
	return nil
}

// change runs one change to the files.
func (v *volume) change(op fileOp, name string, f func() error) error {
	v.use(name)
	v.before(op)
	v.mu.Lock()
	defer v.mu.Unlock()
	if t := v.trap; t != nil && op != removing {
		t.skip--
		if t.skip == -1 {
			t.image = v.root.clone()
		}
	}
	if err := f(); err != nil {
		return &fs.PathError{Op: "change", Path: name, Err: err}
	}
	return nil
}

// inDir runs a change to the folder that has, or is to have, a name.
func (v *volume) inDir(op fileOp, name string, f func(dir *inode, base string) error) error {
	return v.change(op, name, func() error {
		dir := v.root.find(path.Dir(name))
		if dir == nil {
			return syscall.ENOENT
		}
		return f(dir, path.Base(name))
	})
}

func (v *volume) use(name string) {
	if v.onUse != nil {
		v.onUse(name)
	}
}

func (v *volume) find(name string) (*inode, error) {
	v.use(name)
	v.mu.Lock()
	defer v.mu.Unlock()
	if found := v.root.find(name); found != nil {
		return found, nil
	}
	return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.ENOENT}
}

func (v *volume) claim(name string) error {
	if strings.HasPrefix(name, markDir) {
		return nil
	}
	if v.space.cramped && strings.Contains(name, ".import") {
		return syscall.ENOSPC
	}
	return v.space.claim()
}

func (v *volume) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	created := new(inode)
	err := v.inDir(writing, name, func(dir *inode, base string) error {
		err := v.claim(name)
		if err == nil {
			dir.edit(renaming{to: base, inode: created})
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return &file{volume: v, inode: created, name: name}, nil
}

func (v *volume) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	found, err := v.find(name)
	if err != nil {
		return nil, err
	}
	return &file{volume: v, inode: found, name: name}, nil
}

func (v *volume) OpenDir(name string) (vfs.File, error) { return v.Open(name) }

func (v *volume) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	if f, err := v.Open(name); err == nil {
		return f, nil
	}
	return v.Create(name, category)
}

func (v *volume) ReuseForWrite(from, to string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := v.Rename(from, to); err != nil {
		return nil, err
	}
	return v.Open(to)
}

func (v *volume) Link(from, to string) error   { return v.rename(from, to, "") }
func (v *volume) Rename(from, to string) error { return v.rename(from, to, path.Base(from)) }

func (v *volume) rename(from, to, unlink string) error {
	return v.inDir(writing, to, func(dir *inode, base string) error {
		moved := dir.entries[path.Base(from)]
		switch old := dir.entries[base]; {
		case path.Dir(from) != path.Dir(to):
			return syscall.EXDEV // Only within a folder is it one step, whatever happens.
		case moved == nil:
			return syscall.ENOENT
		case old != nil && (unlink == "" || len(old.entries) > 0):
			return syscall.EEXIST
		case len(moved.entries) > 0 && v.space.jammed > 0:
			v.space.jammed--
			return syscall.ENOSPC
		}
		dir.edit(renaming{unlink, base, moved})
		return nil
	})
}

func (v *volume) Remove(name string) error {
	return v.inDir(removing, name, func(dir *inode, base string) error {
		if dir.entries[base] == nil {
			return syscall.ENOENT
		}
		dir.edit(renaming{from: base})
		return nil
	})
}

func (v *volume) RemoveAll(name string) error {
	names, err := v.List(name)
	if err != nil {
		return nil
	}
	for _, inner := range names {
		if err := v.RemoveAll(path.Join(name, inner)); err != nil {
			return err
		}
	}
	return v.Remove(name)
}

func (v *volume) MkdirAll(name string, mode os.FileMode) error {
	if _, err := v.find(name); err == nil {
		return nil
	}
	if err := v.MkdirAll(path.Dir(name), mode); err != nil {
		return err
	}
	return v.inDir(writing, name, func(dir *inode, base string) error {
		dir.edit(renaming{to: base, inode: newDir()})
		return nil
	})
}

func (v *volume) List(name string) ([]string, error) {
	dir, err := v.find(name)
	if err != nil {
		return nil, err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.Sorted(maps.Keys(dir.entries)), nil
}

func (v *volume) Stat(name string) (vfs.FileInfo, error) {
	f, err := v.Open(name)
	if err != nil {
		return nil, err
	}
	return f.Stat()
}

func (v *volume) GetDiskUsage(string) (vfs.DiskUsage, error) {
	usage := vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 50 << 30}
	if v.space.left > 0 {
		usage.AvailBytes = v.space.left
	} else if v.space.scarce {
		usage.AvailBytes = 1 << 20
	} else if v.space.tight {
		usage.AvailBytes = 900 << 20
	} else if v.space.low {
		usage.AvailBytes = 1100 << 20
	}
	usage.UsedBytes = usage.TotalBytes - usage.AvailBytes
	return usage, nil
}

// Lock always succeeds. Pebble itself notices a store that one process opens twice.
func (*volume) Lock(string) (io.Closer, error)  { return io.NopCloser(nil), nil }
func (*volume) PathBase(name string) string     { return path.Base(name) }
func (*volume) PathDir(name string) string      { return path.Dir(name) }
func (*volume) PathJoin(parts ...string) string { return path.Join(parts...) }
func (*volume) Unwrap() vfs.FS                  { return nil }
