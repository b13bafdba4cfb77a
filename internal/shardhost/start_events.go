package shardhost

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// maxStartEventBytes bounds what startEventSync logs at once. A single model may be larger.
const maxStartEventBytes = 256 << 10

// startEventSync keeps the shard's table of message and signal start events up to date with the node's
// cache of the catalog; package shard explains why. It logs one bounded update at a time, and works each
// out from the shard's rows, so a new leader simply carries on.
type startEventSync struct {
	leader *leaderState
	// proposing says that an update is in flight.
	proposing bool
}

// poll proposes the next update if the shard is behind. It costs one comparison if it is not.
func (s *startEventSync) poll() {
	if s.proposing {
		return
	}
	state := s.leader.Shard
	wanted, isWhole := s.leader.Node.StartEvents(state.Slots, state.StartEventsVersion(), state.StartEventsNewerThan())
	if wanted == nil {
		return
	}
	// The update confirms all deletions up to its version, so it must follow the end of their schedules in the log.
	if slices.ContainsFunc(s.leader.Node.DeletedTimerStarts(state.Slots, state.StartEventsVersion()), s.leader.scheduler.MayStart) {
		return
	}
	updates := state.StartEventUpdates(wanted.Events, isWhole)
	if missing := state.MissingModels(updates); len(missing) > 0 {
		if commands := s.modelCommands(missing); len(commands) > 0 {
			s.propose(commands...)
		}
		return
	}
	count := 0
	size := 0
	for count < len(updates) && size < maxStartEventBytes {
		size += updates[count].SizeVT()
		count++
	}
	s.propose(&record.Command{StartEvents: &record.StartEvents{
		CatalogVersion: wanted.CatalogVersion, Events: updates[:count], Partial: count < len(updates),
		ProcessSettings: wanted.ProcessSettings, Settings: wanted.Settings,
	}})
}

// modelCommands returns the commands that log as many of some models as fit in one update.
func (s *startEventSync) modelCommands(definitions []uint64) (commands []*record.Command) {
	size := 0
	for _, key := range definitions {
		if size >= maxStartEventBytes {
			break
		}
		if model := s.leader.Node.Model(key); model != nil {
			commands = append(commands, &record.Command{Model: model})
			size += model.SizeVT()
		}
	}
	return commands
}

// propose logs an update. If that fails, the leader's next tick tries again.
func (s *startEventSync) propose(commands ...*record.Command) {
	s.proposing = true
	last := len(commands) - 1
	for _, cmd := range commands[:last] {
		s.leader.Propose(cmd, func(bool) {})
	}
	s.leader.Propose(commands[last], func(applied bool) {
		s.proposing = false
		if applied {
			s.poll()
		}
	})
}
