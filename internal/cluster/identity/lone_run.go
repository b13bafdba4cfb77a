package identity

import (
	"fmt"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/errors/oserror"
)

// loneRunFile keeps the id of the latest run in which the node served as the catalog's only
// replica. Package catalog uses it to detect a split brain.
//
// The id is the hash of the file, so a damaged file names a run that no cluster has listed.
const loneRunFile = "lone-run"

// A loneRun is the state of that file in this run.
type loneRun struct {
	// current says that the file needs no new id in this run.
	current bool
	// writing says that a new id is on its way to the disk.
	writing bool
	// failing says that an attempt to write one has failed, and that this has been logged.
	failing bool
}

func loneRunID(text string) uint64 { return xxhash.Sum64String(text) | 1 }

// loadLoneRun puts the latest lone run, if there has been one, into the node's description of itself.
func (p *Past) loadLoneRun(blank bool) error {
	// A blank node either joins a cluster or founds one whose id is new.
	p.loneRun.current = blank
	p.Self.LoneRun = 0
	text, _, err := readFile(p.FS, p.FS.PathJoin(p.Dir, loneRunFile))
	if oserror.IsNotExist(err) {
		return nil
	}
	p.Self.LoneRun = loneRunID(string(text))
	return err
}

// MayServeAlone reports whether this run is on record as a lone one. If not, it begins to record that, and
// the caller asks again later.
func (p *Past) MayServeAlone() bool {
	if !p.loneRun.current && !p.loneRun.writing {
		p.loneRun.writing = true
		text := fmt.Sprintf("%016x\n", p.Rand.Uint64())
		p.Background.Post(func() {
			err := replaceFile(p.FS, p.FS.PathJoin(p.Dir, loneRunFile), text)
			p.Loop.Post(func() { p.onLoneRunWritten(loneRunID(text), err) })
		})
	}
	return p.loneRun.current
}

func (p *Past) onLoneRunWritten(run uint64, err error) {
	p.loneRun.writing = false
	if err != nil {
		// The disk may only be full.
		if !p.loneRun.failing {
			p.Logger.Error("this node waits for its disk before it serves", "error", fmt.Errorf("cannot record that this node serves alone: %w", err))
		}
		p.loneRun.failing = true
		return
	}
	p.loneRun.current = true
	p.Self.LoneRun = run
}
