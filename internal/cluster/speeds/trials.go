package speeds

import (
	"time"

	"github.com/millrace-io/millrace/internal/schema/wire"
)

const trialsPerRound = 6

// A Meter measures the machine of a node.
type Meter struct {
	// Try runs a trial, and returns the work that a core does in a second. It takes some milliseconds.
	Try func() float64
	// TryAll is a longer trial on all cores at once, for a node that has nothing else to do yet.
	TryAll func() float64
	// Busy returns for how long the node has had work since its start, as the mean over its cores.
	Busy func() time.Duration
}

// trials is what a node has measured since it was last asked.
type trials struct {
	askedAt, busyThen time.Duration
	count             int
	// time is how long the trials took for each unit of work, added up.
	time float64
}

// answer ends the node's own round, and begins the next.
func (s *Scale) answer(question *wire.Speed) *wire.Speed {
	last := s.trials
	now := s.Runtime.Now()
	s.trials = trials{askedAt: now, busyThen: s.Meter.Busy()}
	answer := &wire.Speed{Answer: true, Busy: float64(s.trials.busyThen-last.busyThen) / float64(max(1, now-last.askedAt))}
	if last.count >= trialsPerRound/2 {
		answer.PerCore = float64(last.count) / last.time
	}
	if question.Measure {
		s.tryLater(now)
	}
	return answer
}

// tryLater goes on with the trials of the round that began at some time, until there are enough or it has ended.
func (s *Scale) tryLater(askedAt time.Duration) {
	s.aside().After(s.Round/(trialsPerRound+1), func() {
		speed := s.Meter.Try()
		s.Loop.Post(func() {
			if t := &s.trials; t.askedAt == askedAt {
				t.count++
				t.time += 1 / speed
				if t.count < trialsPerRound {
					s.tryLater(askedAt)
				}
			}
		})
	})
}
