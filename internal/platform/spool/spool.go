// Package spool passes log lines on to a file or a pipe without making their writers wait for it.
//
// A write to a file waits while its disk is stalled, and a write to a pipe while its reader is. The
// control loop logs just when something has gone wrong, and must keep its deadlines all the same.
package spool

import (
	"io"
	"sync"
	"time"
)

// A Spool is an io.Writer that never waits. It keeps what it is given in order, up to a limit, and
// drops whole writes beyond that.
type Spool struct {
	out     io.Writer
	limit   int
	onDrops func(writes int)

	mu      sync.Mutex
	waiting []byte
	dropped int
	// drained is nil while nothing is being written. Otherwise it is closed once nothing is left.
	drained chan struct{}
}

// New returns a Spool in which limit bytes may wait for out. Once out has caught up, onDrops is told
// how many writes were dropped. It may write to the Spool.
func New(out io.Writer, limit int, onDrops func(writes int)) *Spool {
	return &Spool{out: out, limit: limit, onDrops: onDrops}
}

// Write never fails.
func (s *Spool) Write(line []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.waiting) < s.limit {
		s.waiting = append(s.waiting, line...)
	} else {
		s.dropped++
	}
	if s.drained == nil {
		s.drained = make(chan struct{})
		go s.drain()
	}
	return len(line), nil
}

func (s *Spool) drain() {
	for {
		lines, dropped := s.take()
		if len(lines) == 0 {
			return
		}
		if dropped > 0 {
			s.onDrops(dropped)
		}
		_, _ = s.out.Write(lines) // There is nowhere else to report that the log cannot be written.
	}
}

// take empties the Spool. If it was empty already, the draining is over.
func (s *Spool) take() (lines []byte, dropped int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	lines = s.waiting
	dropped = s.dropped
	s.waiting = nil
	s.dropped = 0
	if len(lines) == 0 {
		close(s.drained)
		s.drained = nil
	}
	return lines, dropped
}

// Flush waits until everything has been written, or the timeout has passed.
func (s *Spool) Flush(timeout time.Duration) {
	s.mu.Lock()
	drained := s.drained
	s.mu.Unlock()
	if drained == nil {
		return
	}
	select {
	case <-drained:
	case <-time.After(timeout):
	}
}
