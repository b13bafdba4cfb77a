package store

import (
	"bufio"
	"errors"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A Pacer keeps the checkpoints and compactions of a node's stores out of the way of requests.
type Pacer interface {
	// Begin returns the function that one piece of work calls after each step, on any goroutine. The
	// function may sleep. What a step takes beyond longestStep is taken for waiting.
	Begin(longestStep time.Duration) (pace func())
	// Press says how far a store is behind, from 0 to 1.
	Press(pressure float64)
	// YieldToLoops may wait for more urgent work. It is for work that needs no pauses.
	YieldToLoops()
}

// unpaced is the Pacer that never waits.
type unpaced struct{}

func (unpaced) Begin(time.Duration) func() { return func() {} }
func (unpaced) Press(float64)              {}
func (unpaced) YieldToLoops()              {}

const (
	// LongestStep is about the most CPU time that the store's bulk work takes between two calls of its pacing function.
	LongestStep = 300 * time.Microsecond

	stepsPerPace, rowsPerPace = 1 << 11, 1 << 8
	writeBytes                = 192 << 10

	// A checkpoint of up to smallCheckpointBytes is no sign of a busy store, on a node with the usual memory or more.
	smallCheckpointBytes = 16 << 20
	// Compaction is behind once level 0 has grown by more than it does during a paced merge.
	easySublevels, fullSublevels = gatheredSublevels + 14, MaxSublevels - 4
)

// compactionPressure rises slowly at first, because a few percent more of a core are mostly enough.
func compactionPressure(sublevels int) float64 {
	behind := min(1, max(0, float64(sublevels-easySublevels)/(fullSublevels-easySublevels)))
	return behind * behind
}

// beginWork returns the pacing function for one piece of work. It stops pacing once somebody waits
// for this store.
func (d *disk) beginWork(pacer Pacer) func() {
	pace := pacer.Begin(LongestStep)
	return func() {
		if !d.urgent.Load() && d.failure() == nil {
			pace()
		}
	}
}

// A pacedFile paces the writer of a sorted file. Those writes are the only place where Pebble calls
// our code during a compaction.
type pacedFile struct {
	vfs.File
	pace func()
	// pending turns Pebble's writes of one block each into few system calls.
	pending *bufio.Writer
}

var writeBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBytes) }}

func (f *pacedFile) Write(p []byte) (int, error) {
	f.pace()
	if f.pending == nil {
		f.pending = writeBuffers.Get().(*bufio.Writer)
		f.pending.Reset(f.File)
	}
	return f.pending.Write(p)
}

// flush writes what is pending, and gives up the buffer.
func (f *pacedFile) flush() error {
	if f.pending == nil {
		return nil
	}
	if err := f.pending.Flush(); err != nil {
		return err
	}
	f.pending.Reset(nil)
	writeBuffers.Put(f.pending)
	f.pending = nil
	return nil
}

func (f *pacedFile) Sync() error     { return f.flushAnd(f.File.Sync) }
func (f *pacedFile) SyncData() error { return f.flushAnd(f.File.SyncData) }

func (f *pacedFile) SyncTo(length int64) (fullSync bool, err error) {
	err = f.flush()
	if err == nil {
		fullSync, err = f.File.SyncTo(length)
	}
	return fullSync, err
}

func (f *pacedFile) flushAnd(then func() error) error {
	if err := f.flush(); err != nil {
		return err
	}
	return then()
}

func (f *pacedFile) Close() error { return errors.Join(f.flush(), f.File.Close()) }
