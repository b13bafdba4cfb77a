package flow

import (
	"maps"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// A Shedder refuses a process's starts on the node that receives them, on behalf of a shard that is refusing most of them.
// A refusal then takes no trip through two busy nodes. It is safe on any goroutine.
//
// It decides nothing itself. It passes on passedPerAccepted times what the shard has lately accepted of this node, so
// the shard always has more than it wants, and a shard that refuses a few starts has none refused here.
type Shedder struct {
	// until spares a cluster that is not overloaded the lock.
	until atomic.Int64
	mu    sync.Mutex
	// shedding is pruned at pruneAt.
	shedding map[shedKey]*shedding
	pruneAt  time.Duration
}

type shedKey struct{ shard, process uint64 }

type shedding struct {
	refusal Refusal
	// Starts are only counted until shedFrom, and all pass again from endsAt.
	shedFrom, endsAt, refusedAt time.Duration
	// These counts fade with the time memory, and have done so up to fadedAt.
	offered, passed, refused float64
	memory, fadedAt          time.Duration
	// A start is passed on each time that credit reaches one.
	credit float64
}

func (s *shedding) fade(now time.Duration) {
	if now > s.fadedAt {
		kept := math.Exp(-float64(now-s.fadedAt) / float64(s.memory))
		s.offered *= kept
		s.passed *= kept
		s.refused *= kept
		s.fadedAt = now
	}
}

// isOwed reports whether the shard refuses all starts because accepted work is behind. It cannot tell how many would fit,
// so each short gap in those refusals would let in a burst.
func (s *shedding) isOwed() bool { return s.refusal == CallsWaiting || s.refusal == TimersLate }

// share returns the part of the starts that is passed on. It doubles for each part of the memory in which the shard has refused none.
func (s *shedding) share(now time.Duration) float64 {
	share := max(minShedShare, passedPerAccepted*max(0, s.passed-s.refused)/s.offered)
	if s.isOwed() {
		return min(1, share)
	}
	return min(1, share*math.Exp2(doublingsPerMemory*float64(now-s.refusedAt)/float64(s.memory)))
}

// Judge says why a start is not to be sent to a shard, or is zero.
func (s *Shedder) Judge(shard, process uint64, now time.Duration) Refusal {
	if now >= time.Duration(s.until.Load()) {
		return Refusal{}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	state := s.shedding[shedKey{shard, process}]
	if state == nil || now >= state.endsAt {
		return Refusal{}
	}
	state.fade(now)
	state.offered++
	if now >= state.shedFrom {
		state.credit += state.share(now)
		if state.credit < 1 {
			return state.refusal
		}
		state.credit--
	}
	state.passed++
	return Refusal{}
}

// Refused notes that a shard has refused a start, in a cluster of so many nodes.
func (s *Shedder) Refused(shard, process uint64, refusal Refusal, nodes int, now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.shedding == nil {
		s.shedding = map[shedKey]*shedding{}
	}
	if now >= s.pruneAt {
		maps.DeleteFunc(s.shedding, func(_ shedKey, state *shedding) bool { return now >= state.endsAt })
		s.pruneAt = now + forgetAfter
	}
	key := shedKey{shard, process}
	state := s.shedding[key]
	if state == nil || now >= state.endsAt {
		// In a large cluster each node sends a shard only a few starts in a second, and needs longer to see how many it takes.
		memory := min(shedMemory+time.Duration(nodes)*shedMemoryPerNode, longestShedMemory)
		state = &shedding{memory: memory, fadedAt: now, shedFrom: now + shedAfter, credit: 1 - minShedShare}
		s.shedding[key] = state
	}
	state.fade(now)
	state.refusal = refusal
	state.refusedAt = now
	state.refused = min(state.refused+1, state.passed)
	state.endsAt = now + 2*state.memory
	if state.isOwed() {
		state.endsAt = max(state.endsAt, now+shedFor)
	}
	s.until.Store(max(s.until.Load(), int64(state.endsAt)))
}
