package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Each of these is about a millisecond of a checkpoint or a compaction.
const yieldEvery, comparisonsPerYield = 192 << 10, 1 << 14

// A yieldingFile paces whoever writes a sorted file, which is the one place where
// Pebble lets us into a compaction.
type yieldingFile struct {
	vfs.File
	yield func()
	// pending turns Pebble's writes of one block each into few system calls.
	pending []byte
}

func (f *yieldingFile) Write(p []byte) (int, error) {
	if f.pending = append(f.pending, p...); len(f.pending) < yieldEvery {
		return len(p), nil
	}
	defer f.yield()
	return len(p), f.flush()
}

func (f *yieldingFile) flush() error {
	_, err := f.File.Write(f.pending)
	f.pending = f.pending[:0]
	return err
}

func (f *yieldingFile) Sync() error     { return f.flushAnd(f.File.Sync) }
func (f *yieldingFile) SyncData() error { return f.flushAnd(f.File.SyncData) }

func (f *yieldingFile) SyncTo(length int64) (fullSync bool, err error) {
	if err = f.flush(); err == nil {
		fullSync, err = f.File.SyncTo(length)
	}
	return fullSync, err
}

func (f *yieldingFile) flushAnd(then func() error) error {
	if err := f.flush(); err != nil {
		return err
	}
	return then()
}

func (f *yieldingFile) Close() error { return errors.Join(f.flush(), f.File.Close()) }
