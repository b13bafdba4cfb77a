package store

import (
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// leastScanReads is how many reads must each begin near where the last one ended, before they pass for a scan.
	leastScanReads = 5
	// maxScanGap is how near, and covers a block. Reading that too costs a disk less than another request would.
	maxScanGap    = 10 << 10
	prefetchBytes = 256 << 10
	// watchedSeries is more than the readers that a file has at one time.
	watchedSeries = 16
)

// prefetchOnlyForScans keeps reads of single rows from fetching the whole store.
//
// Pebble takes any reads that move forward by less than 256 KiB for a scan, and fetches all that lies between
// and after them. Timers that are due together fire in the order of their keys, so a storm among one instance in
// thirty looks just like that. Pebble is therefore told to make each such request itself, where it can be vetoed,
// instead of handing the file to the kernel's read-ahead. Compactions still do the latter.
func prefetchOnlyForScans(o *pebble.Options) {
	o.Local.ReadaheadConfig = objstorageprovider.NewReadaheadConfig()
	o.Local.ReadaheadConfig.Set(objstorageprovider.FadviseSequential, objstorageprovider.SysReadahead)
	o.FS = scanWatchingFS{o.FS}
}

type scanWatchingFS struct{ vfs.FS }

func (fs scanWatchingFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, opts...)
	if err != nil {
		return nil, err
	}
	if slices.Contains(opts, vfs.SequentialReadsOption) {
		return &bufferedFile{File: file}, nil
	}
	return &scanWatchingFile{File: file}, nil
}

// A scanWatchingFile is shared by all the readers of a file, so it follows several series of reads at once.
type scanWatchingFile struct {
	vfs.File

	mu     sync.Mutex
	series [watchedSeries]readSeries
	// oldest is the series that the next new one replaces.
	oldest int
}

// A readSeries is some reads that have each begun near the end of the one before.
type readSeries struct {
	end   int64
	reads int
	// prefetched is where the last prefetch for point reads ends.
	prefetched int64
}

// continuedBy returns the series that a read at an offset would belong to, or nil.
func (f *scanWatchingFile) continuedBy(offset int64) *readSeries {
	for i := range f.series {
		if s := &f.series[i]; s.reads > 0 && s.end <= offset && offset <= s.end+maxScanGap {
			return s
		}
	}
	return nil
}

// follow adds a read to its series, and returns that. It needs mu.
func (f *scanWatchingFile) follow(offset int64, length int) *readSeries {
	s := f.continuedBy(offset)
	if s == nil {
		s = &f.series[f.oldest]
		*s = readSeries{}
		f.oldest = (f.oldest + 1) % watchedSeries
	}
	s.end = offset + int64(length)
	s.reads++
	return s
}

func (f *scanWatchingFile) ReadAt(p []byte, offset int64) (int, error) {
	f.mu.Lock()
	f.follow(offset, len(p))
	f.mu.Unlock()
	return f.File.ReadAt(p, offset)
}

// prefetchIfScanning is called just before each point read, which Pebble does not see.
func (f *scanWatchingFile) prefetchIfScanning(offset int64, length int) {
	f.mu.Lock()
	s := f.follow(offset, length)
	isDue := s.reads >= leastScanReads && s.prefetched < s.end
	if isDue {
		s.prefetched = offset + prefetchBytes
	}
	f.mu.Unlock()
	if isDue {
		_ = f.File.Prefetch(offset, prefetchBytes) // It is only a hint.
	}
}

// Prefetch is called just before the read at offset.
func (f *scanWatchingFile) Prefetch(offset, length int64) error {
	f.mu.Lock()
	s := f.continuedBy(offset)
	isScan := s != nil && s.reads+1 >= leastScanReads
	f.mu.Unlock()
	if !isScan {
		return nil
	}
	return f.File.Prefetch(offset, length)
}
