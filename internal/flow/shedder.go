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
//
// A refusal cuts the share of the starts that the node passes on, which soon grows back. That is enough in a small cluster.
// In a large one each node sends a shard only a few starts in a second, and all of them together would still flood it.
// So a second refusal also stops them for a time that is in proportion to the number of nodes.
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
	// No start is passed on before resumeAt. The share was last cut at cutAt, and has grown up to grownAt.
	resumeAt, cutAt, grownAt time.Duration
	// share of the starts are passed on, each time that credit reaches one.
	share, credit float64
}

func (s *shedding) isOver(now time.Duration) bool { return now >= s.resumeAt+shedFor }

// mayGrow is false if the shard refuses all starts because accepted work is behind. It cannot tell how many would fit,
// so each short gap in those refusals would let in a burst.
func (s *shedding) mayGrow() bool { return s.reason != CallsWaiting && s.reason != TimersLate }

// Judge says why a start is not to be sent to a shard, or is empty.
func (s *Shedder) Judge(shard, process uint64, now time.Duration) Refusal {
	if now >= time.Duration(s.until.Load()) {
		return Refusal{}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	state := s.shedding[shedKey{shard, process}]
	switch {
	case state == nil || state.isOver(now):
		return Refusal{}
	case now < state.resumeAt:
		return state.reason
	case now > state.grownAt && state.mayGrow():
		state.share = min(1, state.share*math.Exp2(float64(now-state.grownAt)/float64(shedDoublesIn)))
		state.grownAt = now
	}
	state.credit += state.share
	if state.credit < 1 {
		return state.reason
	}
	state.credit--
	return Refusal{}
}

// Refused notes that a shard has refused a start, in a cluster of so many nodes. The refusals of one batch count as one, or a
// single burst would stop all starts.
func (s *Shedder) Refused(shard, process uint64, reason Refusal, nodes int, now time.Duration) {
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
		state = &shedding{share: 1, credit: 1 - minShedShare, resumeAt: now}
		s.shedding[key] = state
	case now-state.cutAt <= Tick/2:
		return
	default:
		// Their clocks differ, which keeps the nodes from all resuming at once.
		pause := min(time.Duration(max(1, nodes))*shedPausePerNode, longestShedPause)
		state.resumeAt = now + pause/2 + now%pause
	}
	state.reason = reason
	state.share = max(minShedShare, state.share*shedCut)
	state.cutAt = now
	state.grownAt = state.resumeAt
	s.until.Store(max(s.until.Load(), int64(state.resumeAt+shedFor)))
}
