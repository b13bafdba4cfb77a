package shardhost

import "github.com/millrace-io/millrace/internal/schema/record"

// maxStartEventBytes bounds what one round of startEventSync logs. A single model may be larger.
const maxStartEventBytes = 256 << 10

// startEventSync keeps the shard's table of message and signal start events level with the node's
// copy of the catalog; shard/start_events.go explains why. It logs one bounded round at a time, and
// works each round out from the shard's rows, so a new leader simply carries on.
type startEventSync struct {
	lead *leaderState
	// proposing says that a round is under way.
	proposing bool
}

// poll proposes the next round if the shard is behind. It costs one comparison if it is not.
func (s *startEventSync) poll() {
	if s.proposing {
		return
	}
	state := s.lead.shard
	wanted := s.lead.Node.StartEvents(state.Slots, state.StartEventsNewerThan())
	if wanted == nil {
		return
	}
	updates := state.StartEventUpdates(wanted.Events)
	if missing := state.MissingModels(updates); len(missing) > 0 {
		s.propose(s.modelCommands(missing)...)
		return
	}
	count := 0
	size := 0
	for count < len(updates) && size < maxStartEventBytes {
		size += updates[count].SizeVT()
		count++
	}
	s.propose(&record.Command{StartEvents: &record.StartEvents{
		CatalogVersion: wanted.CatalogVersion, Events: updates[:count], Partial: count < len(updates), BarrierPaths: wanted.BarrierPaths,
	}})
}

// modelCommands returns the commands that log as many of some models as fit in a round.
func (s *startEventSync) modelCommands(definitions []uint64) (commands []*record.Command) {
	size := 0
	for _, key := range definitions {
		if size >= maxStartEventBytes {
			break
		}
		model := s.lead.Node.Model(key)
		commands = append(commands, &record.Command{Model: model})
		size += model.SizeVT()
	}
	return commands
}

// propose logs a round. If that fails, the leader's next tick tries again.
func (s *startEventSync) propose(commands ...*record.Command) {
	s.proposing = true
	last := len(commands) - 1
	for _, cmd := range commands[:last] {
		s.lead.propose(cmd, func(bool) {})
	}
	s.lead.propose(commands[last], func(applied bool) {
		s.proposing = false
		if applied {
			s.poll()
		}
	})
}
