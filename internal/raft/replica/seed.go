package replica

import (
	"io"
	"time"

	"github.com/millrace-io/millrace/internal/storage/backup"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// A restored group is an heir whose parent is a file. Each replica reads that if its node
// has it, and otherwise fetches a snapshot from one that did.

// seeded is where the log of a restored group begins.
var seeded = store.Position{Index: 1, Term: 1}

const reseedAfter = 10 * time.Second

// A seeding is the reading of a part. It belongs to the background loop, like a fetch, with
// which it shares the place where rows are staged.
type seeding struct {
	// blank is the replica as it was opened when this began.
	blank  *applier
	file   *backup.Reader
	staged *store.Import
}

func (g *group) tickSeed() {
	h := g.host
	if g.Origin.OpenPart == nil || !g.unborn() || g.run == nil || g.seeding != nil || g.transfers.fetched != nil || h.Runtime.Now() < g.reseedAt {
		return
	}
	g.logger.Info("reading its rows from the backup")
	s := &seeding{blank: g.applier}
	open := g.Origin.OpenPart
	g.seeding = s
	h.background.Post(func() {
		var err error
		s.file, err = open()
		if err == nil {
			s.staged, err = store.NewImport(g.dir, h.Store)
		}
		g.readSeed(s, err)
	})
}

// readSeed runs on the background loop, a chunk at a time, until there is an error or the end.
func (g *group) readSeed(s *seeding, err error) {
	if err == nil {
		var chunk []byte
		chunk, err = s.file.Next()
		if err == nil {
			err = s.staged.Add(chunk)
		}
	}
	if err == nil {
		g.host.background.Post(func() { g.readSeed(s, nil) })
		return
	}
	if err == io.EOF {
		s.file.Close()
		s.file = nil
		err = s.staged.Finish(seeded)
	}
	if err != nil {
		s.abort()
	}
	g.host.Loop.Post(func() { g.endSeed(s, err) })
}

func (s *seeding) abort() {
	if s.file != nil {
		s.file.Close()
		s.file = nil
	}
	if s.staged != nil {
		s.staged.Abort()
	}
}

func (g *group) endSeed(s *seeding, err error) {
	g.seeding = nil
	if err != nil {
		g.logger.Error("cannot restore this replica; trying again, unless another has been restored", "error", err)
		g.reseedAt = g.host.Runtime.Now() + reseedAfter
	} else if g.applier == s.blank && !g.removed {
		g.install(s.staged)
	}
}
