package shard

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

func (s *script) printf(format string, args ...any) {
	if !s.muted {
		fmt.Fprintf(&s.out, format+"\n", args...)
	}
}

func (s *script) name(kind string, key uint64) string {
	if s.names[key] == "" {
		s.counts[kind]++
		s.names[key] = fmt.Sprint(kind, s.counts[kind])
		s.keys[s.names[key]] = key
	}
	return s.names[key]
}

func (s *script) namesOf(instances []uint64) (names []string) {
	for _, key := range instances {
		names = append(names, s.name("i", key))
	}
	return names
}

func (s *script) number(r *replica) int { return slices.Index(s.shards, r) + 1 }

func (s *script) narrate(r *replica, e entry, results []Result, effects *Effects) {
	var cmd record.Command
	rows.Decode(e.commands[0], &cmd)
	if cmd.Request != nil && !results[0].Ack.GetReferred() && results[0].ExpiredPosition == 0 {
		s.answer(r, cmd.Request, results[0])
	}
	for _, change := range r.AppendChanges(nil, r.LastChange()) {
		s.newEvents(change.Instance)
	}
	for _, outcome := range effects.Outcomes {
		if about := s.held[outcome.Barrier]; about != 0 && outcome.Barrier != results[0].Barrier {
			s.printf("the request to %s has had its turn: %s", s.names[about], outcome.Code)
		}
	}
	for _, hold := range effects.Released {
		if about := s.held[hold]; about != 0 && r == s.home(about) && !r.BarrierIsPending(hold) {
			delete(s.held, hold)
			s.printf("reply about %s released", s.names[about])
		}
	}
	for _, m := range envelopesOf(effects) {
		if !s.quiet {
			s.envelopes = append(s.envelopes, sentEnvelope{Envelope: m, from: r})
			s.printf("envelope %d, shard %d to %d: %s", len(s.envelopes), s.number(r), s.number(s.owner(m.Slot)), s.gist(m))
		}
	}
}

func (s *script) answer(r *replica, req *api.Request, result Result) {
	text := result.Code.String()
	switch {
	case result.Key == 0:
	case req.GetPublish() != nil:
		text += " " + s.name("m", result.Key)
	case req.GetBroadcast() != nil:
		text += " " + s.name("g", result.Key)
	default:
		text += " " + s.name("i", result.Key)
	}
	if result.Barrier != 0 && r.BarrierIsPending(result.Barrier) {
		target, _ := req.Target()
		text += ", held"
		if target != 0 && result.Provisional {
			text = "queued"
		}
		s.held[result.Barrier] = cmp.Or(result.Key, keys.Head(target))
	}
	s.printf("%s", text)
}

var keyKinds = map[string]string{"JOB": "j", "DECISION": "d", "INCIDENT": "x", "MESSAGE": "m", "SIGNAL": "g", "CALL": "i", "CHILD": "i", "USER": "u"}

func (s *script) newEvents(instance uint64) {
	for _, e := range s.journal(instance, s.shown[instance]+1) {
		s.shown[instance] = e.Version
		subject, _, _ := strings.Cut(e.Type, "_")
		if subject == "ELEMENT" {
			continue
		}
		words := []string{s.name("i", instance), e.Type, e.ElementId}
		if e.Key != 0 {
			words = append(words, s.name(keyKinds[subject], e.Key))
		}
		if e.DueAt != 0 {
			words = append(words, "due="+sinceEpoch(e.DueAt), "at="+sinceEpoch(e.Time))
		}
		if e.RequestId != "" && e.RequestId[0] != '~' {
			words = append(words, "id="+e.RequestId)
		}
		if e.Type != "INSTANCE_STARTED" {
			words = append(words, string(e.Variables))
		}
		s.printf("  %s", strings.Join(slices.DeleteFunc(words, func(w string) bool { return w == "" }), " "))
	}
}

func sinceEpoch(at int64) string { return (time.Duration(at-epoch) * time.Millisecond).String() }

func (s *script) gist(m *record.Envelope) string {
	switch {
	case m.Wait != nil:
		text := s.names[m.Wait.Subscription.Instance]
		if m.Wait.Took != 0 {
			text += " took " + s.names[m.Wait.Took]
			for _, key := range m.Wait.TookFollowing {
				text += ", " + s.names[key]
			}
			text += " and"
		}
		if m.Wait.Successor != nil {
			return text + " has come back"
		}
		if m.Wait.Closed {
			return text + " has left"
		}
		if m.Wait.Parked {
			return text + " is parked"
		}
		return text + " waits"
	case m.Settle != nil:
		return "is that settled?"
	case m.Pin != nil:
		return "pin of " + m.Pin.Name
	case m.DeliveryAttempt != nil && m.DeliveryAttempt.Message == 0:
		return "does " + s.names[m.DeliveryAttempt.Subscription.Instance] + " still wait?"
	case m.DeliveryAttempt != nil:
		text := "offer of " + s.names[m.DeliveryAttempt.Message]
		for _, next := range m.DeliveryAttempt.Following {
			text += ", " + s.names[next.Message]
		}
		return text + " to " + s.names[m.DeliveryAttempt.Subscription.Instance]
	case m.Interest != nil && m.Interest.Withdrawn:
		return "no more interest in " + m.Interest.Name
	case m.Interest != nil:
		return "interest in " + m.Interest.Name
	case m.Signal != nil:
		return "signal " + s.names[m.Signal.Key]
	case m.InstanceQuery.GetReach() != nil:
		return "is an instance that a signal reached still kept?"
	case m.InstanceQuery != nil:
		return "is " + s.names[m.InstanceQuery.Instance] + " still kept?"
	case m.Erasure != nil:
		return "the parent of " + s.names[m.Erasure.Child] + " is gone"
	case m.MessageStart != nil:
		return s.names[m.MessageStart.Key] + " starts an instance"
	case m.Call != nil && m.Call.Cancelled:
		return s.names[m.Call.Caller.Instance] + " calls off its child"
	case m.Call != nil:
		return s.names[m.Call.Caller.Instance] + " calls " + m.Binding.Id
	case m.Child.GetReport() != 0:
		return fmt.Sprint("child has an incident: ", m.Child.HasIncident)
	case m.Child != nil && m.Child.Failure != "":
		return "no result for " + s.names[m.Child.Caller.Instance] + ": " + m.Child.Failure
	case m.Child != nil:
		return s.names[m.Child.Child] + " has completed"
	case m.Throw != nil && m.Throw.To == nil:
		return "the throw goes back to " + s.names[m.Throw.Thrower]
	case m.StartedInstanceEnded != nil:
		return s.names[m.StartedInstanceEnded.Instance] + " has made room"
	case m.FanoutResult.GetCollected():
		return s.names[m.FanoutResult.Signal] + " has been collected"
	case m.Throw != nil:
		return m.Throw.Code + " of " + s.names[m.Throw.Thrower] + " goes up to " + s.names[m.Throw.To.Instance]
	case m.BroadcastRequest.GetConfirmed():
		return m.BroadcastRequest.Name + " will not be requested again"
	case m.BroadcastRequest != nil && m.BroadcastRequest.RequestId[0] == '~':
		return "broadcast request of " + m.BroadcastRequest.Name
	case m.BroadcastRequest != nil:
		return "broadcast request of " + m.BroadcastRequest.RequestId
	case m.FanoutResult != nil:
		return fmt.Sprint(s.names[m.FanoutResult.Signal], " reached ", m.FanoutResult.Instances)
	}
	return m.String()
}

func (s *script) status(name string) {
	key := s.keys[name]
	if m := s.messageStatus(key); m != nil {
		var receivers []uint64
		for _, d := range m.Deliveries {
			receivers = append(receivers, d.InstanceKey)
		}
		s.printf("%s is %s %s", name, m.State, s.namesOf(receivers))
	} else if g := s.signalStatus(key); g != nil {
		s.printf("%s: %d of %d shards done, %d reached, complete=%t", name, g.ShardsDone, g.Shards, g.Delivered, g.Complete)
	} else if u := s.home(key).instances.UserTask(key); u != nil {
		s.printf("%s is %s, for %q", name, u.State, u.Assignee)
	} else if i := s.describe(key); i != nil {
		s.printf("%s is %s", name, i.Summary.State)
	} else {
		s.printf("%s is not kept", name)
	}
}

func (s *script) jobs(r *replica) {
	var queue []string
	for _, jobType := range r.JobTypes(1000) {
		r.Jobs(jobType, JobPosition{}, func(place JobPosition, instance uint64) bool {
			job := r.Job(instance, place.Key, nil)
			queue = append(queue, fmt.Sprintf("%s (%s of %s)", s.names[job.Key], job.Type, job.Definition.ProcessId))
			return true
		})
	}
	s.printf("queued: %s", queue)
}
