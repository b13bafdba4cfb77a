package node

import (
	"context"
	"io"
	"os"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/millrace-io/millrace/internal/platform/nap"
)

// A Freezer imitates a disk that stalls, for fault tests. For as long as a certain file exists, every
// use of the data folder waits, reads included, and so does every write to the node's log.
type Freezer struct {
	frozen sync.RWMutex
}

// NewFreezer looks for the file at path until ctx ends.
func NewFreezer(ctx context.Context, path string) *Freezer {
	f := new(Freezer)
	awaitFile := func(exists bool) {
		for nap.For(ctx, 50*time.Millisecond) {
			if _, err := os.Stat(path); (err == nil) == exists {
				return
			}
		}
	}
	go func() {
		for ctx.Err() == nil {
			awaitFile(true)
			f.frozen.Lock()
			awaitFile(false)
			f.frozen.Unlock()
		}
	}()
	return f
}

func (f *Freezer) awaitThaw() {
	f.frozen.RLock()
	defer f.frozen.RUnlock()
}

// FS returns the machine's file system as one that freezes.
func (f *Freezer) FS() vfs.FS {
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(errorfs.Op) error {
		f.awaitThaw()
		return nil
	}))
}

// Writer returns w as a file on the disk that freezes.
func (f *Freezer) Writer(w io.Writer) io.Writer { return freezingWriter{f, w} }

type freezingWriter struct {
	freezer *Freezer
	out     io.Writer
}

func (w freezingWriter) Write(p []byte) (int, error) {
	w.freezer.awaitThaw()
	return w.out.Write(p)
}
