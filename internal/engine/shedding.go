package engine

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A shard's refusals are heeded for this long after the last.
	shedFor = time.Second
	// The share of starts that is passed on falls while the shard refuses some, and
	// creeps up with each one passed.
	shareCut, shareRise = 0.85, 1.0003
	cutEvery            = 50 * time.Millisecond
	minShare            = 0.01
)

// A shedder refuses starts on the node that receives them, on behalf of shards that have lately refused
// some. A refusal then takes no trip through two busy nodes, and costs them nothing.
type shedder struct {
	// until is when the last shedding ends. It spares a healthy cluster the lock.
	until  atomic.Int64
	mu     sync.Mutex
	shards map[uint64]*shedding
}

type shedding struct {
	reason string
	until  time.Duration
	// share of the starts are passed on, each time that credit reaches one.
	share, credit float64
}

// refusal says why a start is not to be sent to a shard, or is empty.
func (s *shedder) refusal(shard uint64, now time.Duration) string {
	if now >= time.Duration(s.until.Load()) {
		return ""
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	state := s.shards[shard]
	if state == nil || now >= state.until {
		return ""
	}
	state.credit += state.share
	if state.credit < 1 {
		return state.reason
	}
	state.credit = state.credit - 1
	state.share = min(1, state.share*shareRise)
	return ""
}

// refused records that a shard has refused a start. The refusals of one batch count
// as one, or a single burst would stop all starts.
func (s *shedder) refused(shard uint64, reason string, now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	state := s.shards[shard]
	if state == nil || now >= state.until {
		state = &shedding{share: 1}
		s.shards[shard] = state
	}
	if now+shedFor-state.until > cutEvery {
		state.reason = reason
		state.until = now + shedFor
		state.share = max(minShare, state.share*shareCut)
		s.until.Store(int64(state.until))
	}
}
