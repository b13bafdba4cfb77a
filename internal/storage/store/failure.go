package store

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func corrupt(cause error) error {
	if errors.Is(cause, ErrCorrupt) {
		return cause
	}
	return fmt.Errorf("%w: %w", ErrCorrupt, cause)
}

// environmental reports whether err is caused by the machine's state, like a full disk or a lack of
// file handles, and so is no reason to discard data.
func environmental(err error) bool {
	errno, ok := errors.AsType[syscall.Errno](err)
	return ok && errno != syscall.ENOENT && errno != syscall.EIO
}

func damaged(err error) bool {
	return pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO)
}

// fail takes the store out of service, unless err is nil. It returns err, marked as ErrCorrupt if
// it indicates damage.
func (d *disk) fail(err error) error {
	if err == nil {
		return nil
	}
	if damaged(err) {
		err = corrupt(err)
	}
	d.stop(err)
	return err
}

func (d *disk) stop(err error) {
	d.failed.CompareAndSwap(nil, &err)
	d.compactions.pause()
}

func (d *disk) failure() error {
	if err := d.failed.Load(); err != nil {
		return *err
	}
	return nil
}

// watch turns every way in which Pebble would end the process into a failure
// of this one store.
func (d *disk) watch(o *pebble.Options) {
	o.FS = haltingFS{d.fs, d}
	o.Logger = pebbleLogger{d}
	o.EventListener = &pebble.EventListener{
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			d.stop(corrupt(fmt.Errorf("%s: %w", info.Path, info.Details)))
		},
		TableDeleted:    func(pebble.TableDeleteInfo) { d.hasDeletedFiles.Store(true) },
		CompactionBegin: d.room.onBegin,
		CompactionEnd:   d.room.onEnd,
		BackgroundError: func(err error) {
			d.compactions.pause()
			if errors.Is(err, errTooLarge) {
				d.room.onRefused()
				return
			}
			d.logger.Warn("store: background work failed", "dir", d.dir, "error", err)
			if damaged(err) {
				d.stop(corrupt(err))
			}
			d.holdRetries()
		},
	}
}

// holdRetries keeps Pebble from reading the statistics of a damaged file over and over, until the store is closed.
//
// A compaction reports its error under Pebble's lock, and must not be held. But none begins after a failure, so
// only the first few errors can be a compaction's.
func (d *disk) holdRetries() {
	const maxCompactionErrors = 8
	if d.failure() != nil && d.errorsSinceFailure.Add(1) > maxCompactionErrors {
		<-d.reclaimer.closing.Done()
	}
}

type pebbleLogger struct{ disk *disk }

func (l pebbleLogger) Infof(format string, args ...any) {
	l.disk.logger.Debug("store: "+fmt.Sprintf(format, args...), "dir", l.disk.dir)
}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.disk.logger.Error("store: "+fmt.Sprintf(format, args...), "dir", l.disk.dir)
}

// Fatalf returns, which Pebble does not expect. haltingFS makes that safe.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	if len(args) == 1 {
		if cause, ok := args[0].(error); ok {
			l.disk.halt(cause) // Callers may want to know that the disk is full.
			return
		}
	}
	l.disk.halt(fmt.Errorf(format, args...))
}

func (d *disk) halt(cause error) {
	d.stop(fmt.Errorf("store %s must be reopened: %w", d.dir, cause))
	d.halted.Store(true)
}

var errHalted = errors.New("the store's files are left alone after a fatal error")

// haltingFS refuses all changes after a fatal error, and so leaves the files as a crash would have.
// When a write to the manifest fails, nobody knows whether the edit is on the disk. Pebble would
// continue as if it were not, deleting the files that it names and appending edits that contradict
// it.
type haltingFS struct {
	vfs.FS
	disk *disk
}

func (f haltingFS) Create(name string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	if f.disk.halted.Load() {
		return nil, errHalted
	}
	if category == compactionWrites {
		file, err = f.disk.room.create(name)
	} else {
		file, err = f.FS.Create(name, category)
	}
	if err == nil && strings.HasPrefix(f.PathBase(name), "MANIFEST") {
		file = haltingFile{file, f.disk}
	} else if err == nil && strings.HasSuffix(name, ".sst") {
		file = &pacedFile{File: file, pace: f.disk.beginWork(f.disk.compactionPacer)}
	}
	return file, err
}

func (f haltingFS) OpenDir(name string) (vfs.File, error) {
	dir, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return haltingDir{dir, f.disk}, nil
}

func (f haltingFS) Remove(name string) error {
	if f.disk.halted.Load() {
		return errHalted
	}
	return f.FS.Remove(name)
}

type haltingFile struct {
	vfs.File
	disk *disk
}

func (f haltingFile) Write(p []byte) (int, error) {
	if f.disk.halted.Load() {
		return 0, errHalted
	}
	return f.File.Write(p)
}

type haltingDir struct {
	vfs.File
	disk *disk
}

// Sync hides its error from Pebble, which would panic with it, perhaps on a goroutine of its own.
// It halts the disk instead, so callers must check disk.failure before they trust a success.
func (f haltingDir) Sync() error {
	if err := f.File.Sync(); err != nil {
		f.disk.halt(err)
	}
	return nil
}
