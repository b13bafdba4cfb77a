// Package storetest has a file system for tests of what a store reads.
package storetest

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A ColdFS is in memory, and has a page cache that holds only the blocks which have been read or prefetched.
type ColdFS struct {
	vfs.FS
	mu     sync.Mutex
	cached map[place]bool
	waits  int
}

type place struct {
	name   string
	offset int64
}

// NewColdFS returns an empty one.
func NewColdFS() *ColdFS { return &ColdFS{FS: vfs.NewMem(), cached: map[place]bool{}} }

// Waits counts the reads that have had to wait for the disk.
func (fs *ColdFS) Waits() int {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.waits
}

// Open implements vfs.FS.
func (fs *ColdFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return coldFile{file, fs, name}, nil
}

type coldFile struct {
	vfs.File
	fs   *ColdFS
	name string
}

func (f coldFile) ReadCached(p []byte, offset int64) (n int) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	if f.fs.cached[place{f.name, offset}] {
		n, _ = f.File.ReadAt(p, offset)
	}
	return n
}

func (f coldFile) ReadAt(p []byte, offset int64) (int, error) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	if !f.fs.cached[place{f.name, offset}] {
		f.fs.waits++
	}
	f.fs.cached[place{f.name, offset}] = true
	return f.File.ReadAt(p, offset)
}

func (f coldFile) Prefetch(offset, _ int64) error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	f.fs.cached[place{f.name, offset}] = true
	return nil
}
