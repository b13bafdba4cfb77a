package state

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/transport/clock"
)

// What a shard knows of the clocks, which its leader logs whenever that changes.
//
// The problem: a timer is due by the wall clocks, but what it leads to is put in order by the cluster's time. The two differ after a step.
//
// The invariant: a due time is converted by the difference that held when it came, however late the timer fires.

// maxWallClocks bounds what every commit writes. Beyond it, the smallest change is forgotten.
const maxWallClocks = 8

// NoteClocks applies what the leader has logged.
func (s *State) NoteClocks(c *record.Clocks) {
	s.Meta.Uncertainty = c.Uncertainty
	walls := &record.WallClocks{Offset: c.Walls.GetOffset(), SlowUntil: c.Walls.GetSlowUntil(), Since: s.Meta.Now}
	if last := s.WallClocks(); walls.Offset == last.GetOffset() && walls.SlowUntil == last.GetSlowUntil() {
		return
	}
	all := slices.Clone(s.Meta.WallClocks)
	if len(all) == maxWallClocks {
		n := smallestChange(all)
		all = slices.Delete(all, n, n+1)
	}
	s.Meta.WallClocks = append(all, walls)
}

func smallestChange(all []*record.WallClocks) (smallest int) {
	var before *record.WallClocks
	least := int64(Never)
	for n, walls := range all {
		change := clusterTime(walls, walls.Since) - clusterTime(before, walls.Since)
		if size := max(change, -change); size < least {
			smallest = n
			least = size
		}
		before = walls
	}
	return smallest
}

// WallClocks returns the last that were logged. It is nil if they have always shown the cluster's time.
func (s *State) WallClocks() *record.WallClocks {
	if n := len(s.Meta.WallClocks); n > 0 {
		return s.Meta.WallClocks[n-1]
	}
	return nil
}

// WhenWallsReached returns the cluster's time since which the wall clocks have shown some time or a later one.
func (s *State) WhenWallsReached(wall int64) int64 {
	until := int64(Never)
	for _, walls := range slices.Backward(s.Meta.WallClocks) {
		if at := clusterTime(walls, wall); at > walls.Since {
			return min(at, until)
		}
		until = walls.Since
	}
	return min(wall, until)
}

func clusterTime(walls *record.WallClocks, wall int64) int64 {
	return clock.Slowed(wall-walls.GetOffset(), walls.GetSlowUntil())
}

// ForAnswer lengthens a timeout for another shard's answer. That takes a commit there and one here, and each waits out the uncertainty of the time.
func (s *State) ForAnswer(timeout int64) int64 { return timeout + 2*s.Meta.Uncertainty }
