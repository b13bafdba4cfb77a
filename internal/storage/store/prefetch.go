package store

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// leastScanReads is how many reads must each begin where the last one ended, before they pass for a scan.
const leastScanReads = 3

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
	return &scanWatchingFile{File: file}, nil
}

// A scanWatchingFile is shared by all the readers of a file. One that interrupts a scan costs it one prefetch at most.
type scanWatchingFile struct {
	vfs.File
	// end is where the last read ended, and adjacent counts the reads in a row that have begun at such an end.
	end, adjacent atomic.Int64
}

func (f *scanWatchingFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.end.Swap(offset+int64(len(p))) == offset {
		f.adjacent.Add(1)
	} else {
		f.adjacent.Store(0)
	}
	return f.File.ReadAt(p, offset)
}

// Prefetch is called just before the read at offset.
func (f *scanWatchingFile) Prefetch(offset, length int64) error {
	if f.end.Load() != offset || f.adjacent.Load()+1 < leastScanReads {
		return nil
	}
	return f.File.Prefetch(offset, length)
}
