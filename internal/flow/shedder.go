package flow

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"
)

// A Shedder refuses a process's starts on the node that receives them, on behalf of a shard that has
// lately refused some. A refusal then takes no trip through two busy nodes. It is safe on any goroutine.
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
	reason Refusal
	until  time.Duration
	// share of the starts are passed on, each time that credit reaches one.
	share, credit float64
}

// Judge says why a start is not to be sent to a shard, or is empty.
func (s *Shedder) Judge(shard, process uint64, now time.Duration) Refusal {
	if now >= time.Duration(s.until.Load()) {
		return ""
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	state := s.shedding[shedKey{shard, process}]
	if state == nil || now >= state.until {
		return ""
	}
	state.credit += state.share
	if state.credit < 1 {
		return state.reason
	}
	state.credit--
	state.share = min(1, state.share*shedRise)
	return ""
}

// Refused notes that a shard has refused a start. The refusals of one batch count as one, or a
// single burst would stop all starts.
func (s *Shedder) Refused(shard, process uint64, reason Refusal, now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.shedding == nil {
		s.shedding = map[shedKey]*shedding{}
	}
	if now >= s.pruneAt {
		maps.DeleteFunc(s.shedding, func(_ shedKey, state *shedding) bool { return now >= state.until })
		s.pruneAt = now + forgetAfter
	}
	key := shedKey{shard, process}
	state := s.shedding[key]
	if state == nil || now >= state.until {
		state = &shedding{share: 1}
		s.shedding[key] = state
	}
	if sinceLast := now + shedFor - state.until; sinceLast > Tick/2 {
		state.reason = reason
		state.until = now + shedFor
		state.share = max(minShedShare, state.share*shedCut)
		s.until.Store(int64(state.until))
	}
}
