package storetest

import (
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const pageBytes = 4 << 10

// A MeteredFS is the machine's file system. It counts what a store asks of it, as if the page cache held
// only what has been written or read since the last call of DropCache.
type MeteredFS struct {
	vfs.FS
	mu     sync.Mutex
	files  map[string]*cachedPages
	counts Counts
}

// Counts are those of a MeteredFS. They leave out the sequential reads of compactions.
type Counts struct {
	// Of the Reads, Misses have needed the disk, and Waits have not told it beforehand.
	Reads, Misses, Waits int
	// Compacted is a part of the bytes that were Written.
	Written, Compacted int
}

type cachedPages struct {
	all   bool
	pages map[int64]bool
}

// NewMeteredFS returns one that has counted nothing.
func NewMeteredFS() *MeteredFS { return &MeteredFS{FS: vfs.Default, files: map[string]*cachedPages{}} }

// Counts returns those so far.
func (fs *MeteredFS) Counts() Counts {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.counts
}

// DropCache makes all pages cold.
func (fs *MeteredFS) DropCache() {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	clear(fs.files)
}

// Create implements vfs.FS.
func (fs *MeteredFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.files[name] = &cachedPages{all: true}
	return meteredFile{file, fs, name, category == "pebble-compaction"}, nil
}

// Link implements vfs.FS. Pebble takes the files of a checkpoint that way.
func (fs *MeteredFS) Link(from, to string) error {
	fs.mu.Lock()
	fs.files[to] = fs.files[from]
	fs.mu.Unlock()
	return fs.FS.Link(from, to)
}

// Open implements vfs.FS.
func (fs *MeteredFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil || slices.Contains(options, vfs.SequentialReadsOption) {
		return file, err
	}
	return meteredFile{File: file, fs: fs, name: name}, nil
}

type meteredFile struct {
	vfs.File
	fs           *MeteredFS
	name         string
	isCompaction bool
}

// misses reports whether some bytes are not all in the cache, and may bring them there. It needs fs.mu.
func (f meteredFile) misses(offset, length int64, fetch bool) (missed bool) {
	cached := f.fs.files[f.name]
	if cached == nil {
		cached = &cachedPages{pages: map[int64]bool{}}
		f.fs.files[f.name] = cached
	}
	for page := offset / pageBytes; !cached.all && page*pageBytes < offset+length; page++ {
		missed = missed || !cached.pages[page]
		cached.pages[page] = fetch || cached.pages[page]
	}
	if missed && fetch {
		f.fs.counts.Misses++
	}
	return missed
}

func (f meteredFile) ReadCached(p []byte, offset int64) (n int) {
	f.fs.mu.Lock()
	f.fs.counts.Reads++
	missed := f.misses(offset, int64(len(p)), false)
	f.fs.mu.Unlock()
	if !missed {
		n, _ = f.File.ReadAt(p, offset)
	}
	return n
}

func (f meteredFile) ReadAt(p []byte, offset int64) (int, error) {
	f.fs.mu.Lock()
	f.fs.counts.Reads++
	if f.misses(offset, int64(len(p)), true) {
		f.fs.counts.Waits++
	}
	f.fs.mu.Unlock()
	return f.File.ReadAt(p, offset)
}

func (f meteredFile) Prefetch(offset, length int64) error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	f.misses(offset, length, true)
	return nil
}

func (f meteredFile) Write(p []byte) (int, error) {
	f.fs.mu.Lock()
	f.fs.counts.Written += len(p)
	if f.isCompaction {
		f.fs.counts.Compacted += len(p)
	}
	f.fs.mu.Unlock()
	return f.File.Write(p)
}
