package loop

import (
	"sync"
	"time"
)

const (
	// Deferrable work gets at least leastSpareShare of the cores, so that it ends on a node that is always full.
	leastSpareShare = 0.08
	// longestSparePause keeps one long step, which may have waited for the disk, from stopping all others.
	longestSparePause = 250 * time.Millisecond
)

// SpareTime divides what requests leave of a node's cores among the work that no request waits for, such as a purge
// or the recount after a split. All of that gets one share together, which shrinks with the node's idle time. So it
// takes most of an idle node, and about a tenth of one that is 70% busy. It is safe on any goroutine.
type SpareTime struct {
	Runtime Runtime
	Cores   int
	// LeastShare is for work that needs more than leastSpareShare.
	LeastShare float64

	mu sync.Mutex
	// pausedUntil is when the pauses that the steps so far have earned will be over.
	pausedUntil time.Duration
}

// PauseAfter is told how long a step has taken, and returns how long to wait before the next.
func (s *SpareTime) PauseAfter(took time.Duration) time.Duration {
	idle := 1 - s.Runtime.Load()
	share := max(leastSpareShare, s.LeastShare, 4*idle*idle) * float64(max(1, s.Cores))
	now := s.Runtime.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pausedUntil = min(max(s.pausedUntil, now-took)+time.Duration(float64(took)/share), now+longestSparePause)
	return max(0, s.pausedUntil-now)
}
