package main

import (
	"slices"
	"strings"
	"time"
)

// A step is a target of the Makefile.
type step struct {
	target string
	// after names the steps that must have ended, with spaces between them.
	after string
	// cores is how many it gets to itself, or all if there are fewer. With zero, it shares all.
	cores int
	// yields says that it runs at a low priority, so it need not end before others get cores to themselves.
	yields bool
}

type result struct {
	step
	began time.Time
	took  time.Duration
	err   error
	held  []int
}

type scheduler struct {
	// free are the cores that no step holds. If there are none to begin with, steps that want their own run one at a time.
	free []int
	run  func(target string, cores []int, done []string) error

	waiting, running []step
	results          []result
}

// runAll starts each step as soon as it may, and returns when all have ended.
func (s *scheduler) runAll(steps []step) {
	s.waiting = slices.Clone(steps)
	ended := make(chan result)
	for len(s.waiting)+len(s.running) > 0 {
		next := slices.IndexFunc(s.waiting, s.mayStart)
		if next < 0 {
			r := <-ended
			s.running = slices.DeleteFunc(s.running, func(other step) bool { return other == r.step })
			s.results = append(s.results, r)
			s.free = slices.Sorted(slices.Values(slices.Concat(s.free, r.held)))
			continue
		}
		r := result{step: s.waiting[next], began: time.Now()}
		r.held = s.free[:min(r.cores, len(s.free))]
		s.free = s.free[len(r.held):]
		s.waiting = slices.Delete(s.waiting, next, next+1)
		s.running = append(s.running, r.step)
		done := s.targets(true)
		go func() {
			r.err = s.run(r.target, r.held, done)
			r.took = time.Since(r.began)
			ended <- r
		}()
	}
}

func (s *scheduler) mayStart(next step) bool {
	for _, other := range slices.Concat(s.waiting, s.running) {
		wouldStarve := next.cores > 0 && other.cores == 0 && !other.yields
		if wouldStarve || slices.Contains(strings.Fields(next.after), other.target) {
			return false
		}
	}
	return next.cores <= len(s.free) || !slices.ContainsFunc(s.running, func(other step) bool { return other.cores > 0 })
}

// targets lists those that have passed, or those that have failed.
func (s *scheduler) targets(passed bool) (targets []string) {
	for _, r := range s.results {
		if (r.err == nil) == passed {
			targets = append(targets, r.target)
		}
	}
	return targets
}
