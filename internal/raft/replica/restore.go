package replica

import (
	"io"
	"time"

	"github.com/millrace-io/millrace/internal/storage/backup"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// A restored group is a successor whose parent is a file. Each replica reads that if its node
// has it, and otherwise fetches a snapshot from one that did.

// seeded is where the log of a restored group begins.
var restoredPosition = store.Position{Index: 1, Term: 1}

const retryRestoreAfter = 10 * time.Second

// A restoration is the reading of a part. It belongs to the background loop, like a fetch, with
// which it shares the place where rows are staged.
type restoration struct {
	// blank is the replica as it was opened when this began.
	blank  *applier
	file   *backup.Reader
	staged *store.Import
}

func (r *Replica) tickRestore() {
	h := r.host
	if r.Origin.OpenPart == nil || !r.uninitialized() || r.node == nil || r.restoration != nil || r.transfers.fetched != nil || h.Runtime.Now() < r.retryRestoreAt {
		return
	}
	r.logger.Info("reading its rows from the backup")
	s := &restoration{blank: r.applier}
	open := r.Origin.OpenPart
	r.restoration = s
	h.background.Post(func() {
		var err error
		s.file, err = open()
		if err == nil {
			s.staged, err = store.NewImport(r.dir, h.Store)
		}
		r.readRestore(s, err)
	})
}

// readRestore runs on the background loop, a chunk at a time, until there is an error or the end.
func (r *Replica) readRestore(s *restoration, err error) {
	if err == nil {
		var chunk []byte
		chunk, err = s.file.Next()
		if err == nil {
			err = s.staged.Add(chunk)
		}
	}
	if err == nil {
		r.host.background.Post(func() { r.readRestore(s, nil) })
		return
	}
	if err == io.EOF {
		s.file.Close()
		s.file = nil
		err = s.staged.Finish(restoredPosition)
	}
	if err != nil {
		s.abort()
	}
	r.host.Loop.Post(func() { r.endRestore(s, err) })
}

func (s *restoration) abort() {
	if s.file != nil {
		s.file.Close()
		s.file = nil
	}
	if s.staged != nil {
		s.staged.Abort()
	}
}

func (r *Replica) endRestore(s *restoration, err error) {
	r.restoration = nil
	if err != nil {
		r.logger.Error("cannot restore this replica; trying again, unless another has been restored", "error", err)
		r.retryRestoreAt = r.host.Runtime.Now() + retryRestoreAfter
	} else if r.applier == s.blank && !r.removed {
		r.install(s.staged)
	}
}
