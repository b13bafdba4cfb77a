package replica

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/storage/backup"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// A backup is each shard as it was at one place in its log, its cut. The cuts fit together
// if nothing before one was caused by something after another. Otherwise a mail may be
// confirmed and deleted in the sender's part, and not have arrived in the receiver's.
//
// So every frame between nodes carries the number of the latest backup that its sender has
// heard of, and a leader that has heard of one logs its cut before any other command.
// Whatever comes of an entry after a cut, by any way and through any number of nodes, brings
// the news along. This is Lai and Yang's snapshot. The channels need no recording, because
// mail stays in its outbox until it is confirmed. Nobody waits for anybody, and no
// node sees another's rows.
//
// Every replica captures its rows as it applies the cut, so any that comes to lead can write
// them. A second note says that one has, or why not, and lets the captures go.

// stuckWriteAfter is how long a part may get nowhere, as on a network's disk that hangs.
const stuckWriteAfter = time.Minute

// A capture is a replica's rows at a cut.
type capture struct {
	backup uint64
	rows   *store.Export
	// begun belongs to the apply loop, and file to the archive loop.
	begun    bool
	file     *backup.Writer
	released atomic.Bool
}

// cutting is what the control loop knows of its replica's writing.
type cutting struct {
	// wroteAt is when that last got anywhere, and outcome is how it ended.
	wroteAt time.Duration
	outcome *record.ControlEntry
}

// proposeCut reports whether the log is past the cut of every backup that this node has heard of.
func (r *run) proposeCut() bool {
	latest := r.host.Mesh.LatestBackup()
	if r.CreatePart == nil || latest <= max(r.noted.GetBackup(), r.noting.cut) {
		return true
	}
	if r.proposeNote(&record.ControlEntry{Backup: latest}) {
		r.noting.cut = latest
	}
	return r.noting.cut == latest
}

// owesPart reports whether the group must not end yet, since its heirs would have no capture.
func (r *run) owesPart() bool {
	return r.CreatePart != nil && (r.host.Mesh.LatestBackup() > r.noted.GetBackup() || r.noted.GetBackup() != 0 && !r.noted.Ended)
}

func (r *run) tickCut() {
	id := r.noted.GetBackup()
	now := r.host.Runtime.Now()
	a := r.applier
	switch {
	case id == 0 || r.noted.Ended || r.noting.ended == id:
	case r.outcome.GetBackup() == id:
		if r.proposeNote(r.outcome) {
			r.noting.ended = id
		}
	case r.noting.asked != id:
		r.noting.asked = id
		r.wroteAt = now
		a.Post(func() { a.beginPart(id) })
	case now-r.wroteAt > stuckWriteAfter:
		a.endPart(id, fmt.Errorf("its writing has been stuck for %s", stuckWriteAfter))
	}
}

// withCut returns the sum of the notes after one more, as far as backups go. A later backup
// takes the place of one that has not ended.
func (a *applier) withCut(note *record.ControlEntry) *record.ControlEntry {
	switch was := a.noted; {
	case note.Backup > was.Backup:
		a.releaseCapture()
		rows, err := a.store.Capture(a.applied, forBackup)
		if err == nil { // Otherwise the store has failed, as its next use will show.
			a.capture = &capture{backup: note.Backup, rows: rows}
		}
	case note.Backup == was.Backup && note.Ended && !was.Ended:
		a.releaseCapture()
	default:
		note = was
	}
	return &record.ControlEntry{Backup: note.Backup, Ended: note.Ended, Failure: note.Failure}
}

// forBackup leaves out what only means something in this cluster.
func forBackup(key, value []byte) []byte {
	switch key[0] {
	case tableDecision:
		return nil
	case tableNote:
		var note record.ControlEntry
		_ = note.UnmarshalVT(value) // It was read when the replica was opened.
		value, _ = (&record.ControlEntry{ClusterVersion: note.ClusterVersion}).MarshalVT()
	}
	return value
}

func (a *applier) releaseCapture() {
	if c := a.capture; c != nil {
		a.capture = nil
		c.released.Store(true)
		a.host.archive.Post(func() {
			c.rows.Close()
			if c.file != nil {
				c.file.Abort()
			}
		})
	}
}

func (a *applier) beginPart(id uint64) {
	c := a.capture
	create := a.group.CreatePart
	switch {
	case a.noted.Backup != id || a.noted.Ended:
	case c == nil:
		a.endPart(id, errNoCapture)
	case !c.begun:
		c.begun = true
		a.host.archive.Post(func() {
			var err error
			c.file, err = create(id)
			if err != nil {
				a.endPart(id, err)
			} else {
				a.writePart(c)
			}
		})
	}
}

var errNoCapture = errors.New("its replica was restarted or replaced during the backup")

// writePart runs on the archive loop, a chunk at a time.
func (a *applier) writePart(c *capture) {
	if c.released.Load() {
		return
	}
	chunk, last, err := c.rows.Next(min(chunkBytes/4, int(a.host.checkpointBytes.Load())))
	if err == nil {
		err = c.file.Add(chunk)
	}
	if err == nil && last {
		err = c.file.Finish()
		c.file = nil
	}
	if err != nil || last {
		a.endPart(c.backup, err)
		return
	}
	a.tell(func(g *group) { g.wroteAt = g.host.Runtime.Now() })
	if pacer := a.host.Store.Pacer; pacer != nil {
		pacer.YieldToLoops()
	}
	a.host.archive.Post(func() { a.writePart(c) })
}

// endPart is safe on any loop.
func (a *applier) endPart(id uint64, err error) {
	a.tell(func(g *group) {
		if id < g.outcome.GetBackup() {
			return
		}
		g.outcome = (&record.ControlEntry{Backup: id, Ended: true})
		if err != nil {
			g.logger.Error("cannot write this shard's part of a backup", "backup", id, "error", err)
			g.outcome.Failure = fmt.Sprintf("node %d: %v", g.host.Self, err)
		}
	})
}
