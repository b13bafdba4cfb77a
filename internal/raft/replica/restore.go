package replica

import (
	"io"
	"time"

	"github.com/millrace-io/millrace/internal/storage/backup"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// A restored group is like a successor whose parent is a file of a backup. A replica reads that
// file if its node has it, and otherwise fetches a snapshot from a replica that did.

// restoredPosition is where the log of a restored group begins.
var restoredPosition = store.Position{Index: 1, Term: 1}

const retryRestoreAfter = 10 * time.Second

// A restorer fills an uninitialized replica from a backup. It belongs to the control loop. It never
// works at the same time as the snapshotFetcher, because both stage their rows in the same place.
type restorer struct {
	replica *Replica
	// attempt is nil unless the file is being read.
	attempt *restoreAttempt
	retryAt time.Duration
	// trouble is empty, or says after a colon why the last attempt failed.
	trouble string
}

// A restoreAttempt belongs to the apply loop, which has nothing else to do yet. So a node loads all its replicas at once.
type restoreAttempt struct {
	// generation is the replica's when the attempt began.
	generation uint64
	file       *backup.Rows
	staged     *store.Import
}

func (s *restorer) active() bool { return s.attempt != nil }

func (s *restorer) tick() {
	r := s.replica
	h := r.host
	if r.Origin.OpenPart == nil || !r.uninitialized() || r.node == nil || s.active() || r.fetcher.active() || h.Runtime.Now() < s.retryAt {
		return
	}
	r.logger.Info("reading its rows from the backup")
	attempt := &restoreAttempt{generation: r.lifecycle.generation}
	open := r.Origin.OpenPart
	take := r.Origin.TakePart
	s.attempt = attempt
	r.applyLoop.Post(func() {
		var err error
		if take != nil {
			attempt.staged, err = take(r.dir, restoredPosition)
		}
		if attempt.staged != nil || err != nil {
			h.Loop.Post(func() { s.finish(attempt, err) })
			return
		}
		attempt.file, err = open()
		if err == nil {
			attempt.staged, err = store.NewImport(r.dir, h.Store)
		}
		s.read(attempt, err)
	})
}

// read runs on the apply loop, a chunk at a time, until there is an error or the file ends.
func (s *restorer) read(attempt *restoreAttempt, err error) {
	h := s.replica.host
	if err == nil {
		var chunk []byte
		chunk, err = attempt.file.Next()
		if err == nil {
			err = attempt.staged.Add(chunk)
		}
	}
	if err == nil {
		s.replica.applyLoop.Post(func() { s.read(attempt, nil) })
		return
	}
	if err == io.EOF {
		attempt.file.Close()
		attempt.file = nil
		err = attempt.staged.Finish(restoredPosition)
	}
	if err != nil {
		attempt.abort()
	}
	h.Loop.Post(func() { s.finish(attempt, err) })
}

func (a *restoreAttempt) abort() {
	if a.file != nil {
		a.file.Close()
		a.file = nil
	}
	if a.staged != nil {
		a.staged.Abort()
	}
}

func (s *restorer) finish(attempt *restoreAttempt, err error) {
	r := s.replica
	s.attempt = nil
	if err != nil {
		r.logger.Error("cannot restore this replica; trying again, unless another has been restored", "error", err)
		s.trouble = ": " + err.Error()
		s.retryAt = r.host.Runtime.Now() + retryRestoreAfter
	} else if r.lifecycle.accepts(attempt.generation) {
		r.install(attempt.staged)
	}
}
