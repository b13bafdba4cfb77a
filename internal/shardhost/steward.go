// Package shardhost runs one shard on its replica. On every replica it applies
// commands, or takes in the leader's patches, and keeps the view going. On the leader it
// also does what the shard's effects ask: it answers callers, sends mail, leases jobs and
// wakes for timers.
//
// All that a leader keeps here can be lost. The next one finds it again in the rows.
package shardhost

import (
	"fmt"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/view"
)

const commandsPerBreath = 100

// A Node is what a steward needs of the node around it. Its methods are safe on any loop.
type Node interface {
	// Owner returns the slots of the shard that owns a slot, or is about to.
	Owner(slot uint32) keys.Range
	// Deliver has the owner of a slot log a command, with what the binding names if
	// there is one, and says on some loop what came of it.
	Deliver(slot uint32, binding *record.Binding, command []byte, done func(*record.Receipt, Outcome))
	// Schedules returns the node's version of the catalog and, if that is not the one
	// given, the timer start events that it has for some slots.
	Schedules(slots keys.Range, known uint64) (schedules []*record.Schedule, version uint64)
	// StartEvents returns the message and signal start events that the node's catalog has for some
	// slots, or nil unless they have changed since a version.
	StartEvents(slots keys.Range, since uint64) *record.StartEvents
	// Model returns a definition that StartEvents has named.
	Model(definition uint64) *record.Model
	// Supply says whether a shard that this node leads has jobs of a type to hand out.
	Supply(shard uint64, jobType string, available bool)
	// Expect says that a storm will soon need so much more memory.
	Expect(bytes int)
}

// An Outcome is what came of a mail.
type Outcome uint8

// The outcomes. Unless it is Logged, the mail is to be sent again.
const (
	Unconfirmed Outcome = iota
	Logged
	// Postponed says that the mail would start an instance, and that its shard refuses starts.
	Postponed
)

// Config describes a shard to its steward.
type Config struct {
	ID       uint64
	Shard    shard.Config
	Node     Node
	Runtime  loop.Runtime
	Counters *Counters
	// Successor says that the shard began with another's rows.
	Successor bool
	// Inherits is nil unless its parent was on this node.
	Inherits, Leaves *LeaseHandoff
}

// A Host is a replica.StateMachine.
type Host struct {
	Config
	seat  replica.Env
	loop  loop.Loop
	shard *shard.Shard
	view  *view.View

	viewPosted, viewPaused bool
	results                []shard.Result

	leases map[uint64]lease
	// leaderState is nil on a follower.
	lead *leaderState
}

// Open returns the steward of the shard in a seat's store.
func Open(seat replica.Env, config Config) (*Host, error) {
	owner := uint64(0)
	if config.Successor {
		owner = uint64(config.Shard.Slots.First)<<32 | uint64(config.Shard.Slots.Last+1)
	}
	seat.Store().Confine(owner, config.Shard.Keeps)
	state, err := shard.Open(seat.Store(), config.Shard)
	if err != nil {
		return nil, err
	}
	s := &Host{Config: config, seat: seat, loop: seat.Loop(), shard: state, view: view.Open(state, seat.Store()), leases: map[uint64]lease{}}
	s.tendView()
	s.inherit()
	if seat.Store().Durable().Index > 0 {
		s.loop.Post(s.purge)
	}
	return s, nil
}

// Apply implements replica.StateMachine.
func (s *Host) Apply(at replica.Stamp, commands [][]byte, replies []replica.Reply) {
	s.shard.ClusterVersion = s.seat.ClusterVersion()
	s.shard.Begin(at.Earliest, at.Latest)
	s.results = s.results[:0]
	var cmd record.Command
	for i, command := range commands {
		if i%commandsPerBreath == commandsPerBreath-1 {
			s.seat.Yield()
		}
		cmd = record.Command{}
		if err := cmd.UnmarshalVT(command); err != nil {
			s.results = append(s.results, shard.Result{Code: api.Code_INVALID_ARGUMENT, Detail: fmt.Sprint("unreadable command: ", err)})
		} else {
			s.results = append(s.results, s.apply(at, &cmd))
		}
	}
	effects := s.shard.Commit()
	s.jobsChanged(effects.Jobs)
	if s.lead != nil {
		s.lead.committed(at, s.results, replies, effects)
	}
	s.tendView()
}

func (s *Host) apply(at replica.Stamp, cmd *record.Command) shard.Result {
	if cmd.Work == nil {
		return s.shard.Apply(cmd)
	}
	s.seat.Yield()
	if s.lead != nil {
		return s.lead.chores.apply(at, cmd)
	}
	return s.shard.Apply(cmd)
}

// Query implements replica.StateMachine.
func (s *Host) Query(call *wire.Call, reply replica.Reply) {
	var req api.Request
	var lease wire.Lease
	switch {
	case call.Kind == wire.Call_LEASE && lease.UnmarshalVT(call.Body) == nil:
		reply(s.lead.jobs.lease(&lease))
	case call.Kind == wire.Call_FIRST_ANSWER:
		reply(s.firstAnswer(call.Body))
	case req.UnmarshalVT(call.Body) != nil:
		reply(&wire.Reply{Response: api.Failure(api.Code_INVALID_ARGUMENT, "unreadable query")})
	case req.GetGetInstance().GetAwait() != nil:
		s.lead.endings.await(&req, reply)
	case req.GetSearch() != nil || req.GetCount() != nil:
		s.lead.inquiries.ask(&req, reply)
	case req.GetReadFeed() != nil:
		reply(&wire.Reply{Response: s.view.Feed(req.GetReadFeed())})
	case req.GetGetView() != nil:
		s.lead.readers.read(req.GetGetView(), reply)
	default:
		reply(&wire.Reply{Response: s.shard.Read(&req, s.seat.Now())})
	}
}

func (s *Host) firstAnswer(body []byte) *wire.Reply {
	var cmd record.Command
	if cmd.UnmarshalVT(body) != nil || cmd.Request.GetStart() == nil {
		return &wire.Reply{Response: api.Failure(api.Code_INVALID_ARGUMENT, "unreadable query")}
	}
	return replyTo(s.shard.FirstAnswer(&cmd))
}

// Lead implements replica.StateMachine.
func (s *Host) Lead() { s.lead = newLeaderState(s) }

// Follow implements replica.StateMachine.
func (s *Host) Follow() {
	s.lead.end()
	s.lead = nil
}

// Suspect implements replica.Suspecter.
func (s *Host) Suspect() string {
	const remedy = "`millrace set-aside --shard %d --%s %d`"
	suspect := s.shard.Suspect()
	command := fmt.Sprintf(remedy, s.ID, "command", suspect.Command)
	instance := fmt.Sprintf(remedy, s.ID, "instance", suspect.Instance)
	switch {
	case suspect.Command != 0 && suspect.Instance != 0:
		return "To go on without the command that was running, run " + command + ", or without its instance, " + instance
	case suspect.Command != 0:
		return "To go on without the command that was running, run " + command
	case suspect.Instance != 0:
		return "To go on without the instance that was used last, run " + instance
	default:
		return "No command or instance is to blame, so this needs a mended build"
	}
}

// Record implements replica.WriteSetSource.
func (s *Host) Record(on bool) { s.view.Tell(on) }

// TakeIndexDelta implements replica.WriteSetSource.
func (s *Host) TakeIndexDelta() []byte { return s.view.TakeIndexDelta() }

// WriteSetApplied implements replica.WriteSetSource.
func (s *Host) WriteSetApplied(news []byte) {
	clear(s.leases) // The shard has had another leader, and this replica no longer hears which jobs end.
	s.shard.Reload()
	s.view.ApplyIndexDelta(news)
	s.tendView()
}
