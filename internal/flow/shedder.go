package flow

import (
	"maps"
	"math"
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

// A shedding limits the rate at which one process's starts are passed on to one shard. The limit is cut while
// refusals come, and then rises, slowly at first. If it were lifted at once, the whole excess would hit the shard again.
type shedding struct {
	reason Refusal
	// limit is in starts a second, as of cutAt. It is infinite until a second refusal has shown the rate.
	limit float64
	cutAt time.Duration
	// passed counts the starts since cutAt.
	passed int
	// spent is what a token bucket lacked of being full at spentAt.
	spent   float64
	spentAt time.Duration
}

func (s *shedding) isOver(now time.Duration) bool { return now-s.cutAt >= shedFor }

func (s *shedding) limitAt(now time.Duration) float64 {
	doublings := math.Pow(float64(now-s.cutAt)/float64(shedDoubling), 2)
	return s.limit * math.Exp2(doublings)
}

func (s *shedding) pass(now time.Duration) bool {
	if limit := s.limitAt(now); !math.IsInf(limit, 1) {
		s.spent = max(0, s.spent-limit*max(0, now-s.spentAt).Seconds())
		s.spentAt = max(s.spentAt, now)
		if s.spent > limit*Tick.Seconds() {
			return false
		}
		s.spent++
	}
	s.passed++
	return true
}

// Judge says why a start is not to be sent to a shard, or is empty.
func (s *Shedder) Judge(shard, process uint64, now time.Duration) Refusal {
	if now >= time.Duration(s.until.Load()) {
		return ""
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	state := s.shedding[shedKey{shard, process}]
	if state == nil || state.isOver(now) || state.pass(now) {
		return ""
	}
	return state.reason
}

// Refused notes that a shard has refused a start. The refusals of one tick count as one, or a
// single burst would stop all starts.
func (s *Shedder) Refused(shard, process uint64, reason Refusal, now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.shedding == nil {
		s.shedding = map[shedKey]*shedding{}
	}
	if now >= s.pruneAt {
		maps.DeleteFunc(s.shedding, func(_ shedKey, state *shedding) bool { return state.isOver(now) })
		s.pruneAt = now + forgetAfter
	}
	key := shedKey{shard, process}
	state := s.shedding[key]
	switch {
	case state == nil || state.isOver(now):
		state = &shedding{limit: math.Inf(1)}
		s.shedding[key] = state
	case now-state.cutAt < Tick:
		return
	default:
		passedPerSecond := float64(state.passed) / (now - state.cutAt).Seconds()
		state.limit = max(minShedLimit, shedCut*min(state.limitAt(now), passedPerSecond))
	}
	state.reason = reason
	state.cutAt = now
	state.passed = 0
	s.until.Store(int64(now + shedFor))
}
