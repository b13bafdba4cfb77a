package engine

import (
	"errors"
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/errors/oserror"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A loneRunFile keeps the id of the latest run in which the node served as the catalog's only
// replica. Package catalog uses it to detect a split brain.
//
// The id is the hash of the file, so a damaged file names a run that no cluster has listed.
type loneRunFile struct {
	fs   vfs.FS
	path string
	// current says that the file needs no new id in this run.
	current bool
	// writing says that a new id is on its way to the disk.
	writing bool
	// failing says that an attempt to write one has failed, and that this has been logged.
	failing bool
}

// read returns zero if there has been no such run.
func (f *loneRunFile) read() (uint64, error) {
	file, err := f.fs.Open(f.path)
	if oserror.IsNotExist(err) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	text, err := io.ReadAll(file)
	return loneRunID(string(text)), errors.Join(err, file.Close())
}

// renew stores a new id durably, and returns it. It runs on the background loop.
func (f *loneRunFile) renew(random uint64) (uint64, error) {
	text := fmt.Sprintf("%016x\n", random)
	if err := replaceFile(f.fs, f.path, text); err != nil {
		return 0, fmt.Errorf("cannot record that this node serves alone: %w", err)
	}
	return loneRunID(text), nil
}

func loneRunID(text string) uint64 { return xxhash.Sum64String(text) | 1 }

// loadLoneRun puts the latest lone run into the node's description of itself.
func (e *Engine) loadLoneRun() (err error) {
	// A blank node either joins a cluster or founds one whose id is new.
	blank := e.catalog.Map().Version() == 0
	e.loneRun = loneRunFile{fs: e.FS, path: e.FS.PathJoin(e.Dir, "lone-run"), current: blank}
	e.Self.LoneRun, err = e.loneRun.read()
	return err
}

// pollMembers wraps Gossip.PollMembers, and records a new lone run before it lets the first replica serve.
func (e *Engine) pollMembers() (unsure []uint64, mustWait bool) {
	unsure, mustWait = e.gossip.PollMembers()
	if mustWait || e.loneRun.current || !e.bootstrap.HoldsCatalogAlone() {
		return unsure, mustWait
	}
	if !e.loneRun.writing {
		e.loneRun.writing = true
		random := e.rand.Uint64()
		e.background.Post(func() {
			run, err := e.loneRun.renew(random)
			e.loop.Post(func() { e.onLoneRunWritten(run, err) })
		})
	}
	return nil, true // The replica asks again at its next tick.
}

func (e *Engine) onLoneRunWritten(run uint64, err error) {
	e.loneRun.writing = false
	if err != nil {
		// The disk may only be full.
		if !e.loneRun.failing {
			e.Logger.Error("this node waits for its disk before it serves", "error", err)
		}
		e.loneRun.failing = true
		return
	}
	e.loneRun.current = true
	e.Self.LoneRun = run
}
