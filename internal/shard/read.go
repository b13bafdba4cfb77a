package shard

import (
	"cmp"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/outbox"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// The bounds of a page.
const (
	eventsPerPage    = 1000
	maxEventsPerPage = 10000
	keysPerPage      = 2000
)

// Read answers a request for what the shard holds now. It changes no row. The
// shard's own time stands still while nothing is logged, so the caller gives it.
func (s *Shard) Read(req *api.Request, now int64) *api.Response {
	defer s.instances.Release()
	var res api.Response
	switch op := req.Op.(type) {
	case *api.Request_GetInstance:
		if i := s.instances.Get(op.GetInstance.InstanceKey); i != nil {
			return s.instances.Describe(i, op.GetInstance)
		}
	case *api.Request_GetJournal:
		if i := s.instances.Get(op.GetJournal.InstanceKey); i != nil {
			return s.journalPage(i, op.GetJournal)
		}
	case *api.Request_GetUserTask:
		if task := s.instances.UserTask(op.GetUserTask.UserTaskKey); task != nil {
			res.Result = &api.Response_UserTask{UserTask: task}
		}
	case *api.Request_GetMessage:
		if status := s.correlationBuffers.Describe(op.GetMessage.MessageKey, now); status != nil {
			res.Result = &api.Response_Message{Message: status}
		}
	case *api.Request_ListMessages:
		res.Result = &api.Response_Messages{Messages: s.correlationBuffers.List(op.ListMessages, now)}
	case *api.Request_GetSignal:
		if b := s.directory.BroadcastRow(op.GetSignal.SignalKey); b != nil {
			res.Result = &api.Response_Signal{Signal: &api.SignalStatus{
				Key: op.GetSignal.SignalKey, Name: b.Name, BroadcastAt: b.At, Complete: len(b.Delivering) == 0 && len(b.Unstarted) == 0,
				Delivered: b.Delivered, Shards: b.Shards, ShardsDone: b.Shards - uint32(len(b.Delivering)),
			}}
		}
	case *api.Request_GetBatches:
		listed := s.batches.Read(op.GetBatches.BatchKey, op.GetBatches.Scope)
		listed.Coverage = &api.Coverage{Position: []*api.Progress{s.Progress(s.LastChange())}}
		res.Result = &api.Response_Batches{Batches: listed}
	case *api.Request_GetDocument:
		d := s.documents.Read(op.GetDocument.Id, now)
		if d == nil {
			return api.NoSuchDocument(op.GetDocument.Id)
		}
		res.Result = &api.Response_Document{Document: d}
	case *api.Request_ListDiscards:
		res.Result = &api.Response_Discards{Discards: s.documents.Discards()}
	case *api.Request_ListInstances:
		limit := min(cmp.Or(int(op.ListInstances.Limit), keysPerPage), keysPerPage)
		res.Result = &api.Response_Keys{Keys: &api.Keys{Keys: s.starts.List(op.ListInstances.After, limit)}}
	}
	if res.Result == nil {
		return notFound(req)
	}
	return &res
}

func notFound(req *api.Request) *api.Response {
	key, noun := req.Target()
	return api.Failure(api.Code_NOT_FOUND, "%s", state.NotFound(noun, key).Detail)
}

// Hides returns the answer to a read of a key that is not in the request's scope, and nil for any other read.
func (s *Shard) Hides(req *api.Request, now int64) *api.Response {
	if req.Scope == nil {
		return nil
	}
	defer s.instances.Release()
	key, _ := req.Target()
	if req.GetGetMessage() != nil || req.GetGetSignal() != nil {
		if found := s.Read(req, now); req.Scope.HasName(found.GetMessage().GetName() + found.GetSignal().GetName()) {
			return nil
		}
	} else if _, i := s.instances.OfMember(key); s.instances.InScope(req.Scope, i, key) {
		return nil
	}
	return notFound(req)
}

// LoadedBytes counts the bytes that have been read from the store. Only the difference between two
// readings means anything, and only if no entry was applied between them.
func (s *Shard) LoadedBytes() int { return s.Meter.Reading().Loaded }

// DiskNearlyFull returns what the last DiskState in the log said.
func (s *Shard) DiskNearlyFull() bool { return s.Meta.DiskNearlyFull }

// DiskLow returns what the last DiskState in the log said.
func (s *Shard) DiskLow() bool { return s.Meta.DiskLow }

// FirstAnswer returns what a repeat of a start would be told, or NOT_FOUND if no start with its request
// id is stored. It writes nothing, and is for use between commits. The command must name its process by id.
//
// UNKNOWN says that the command would create no instance, and has to be logged to get its answer. For a message
// with a correlation key, that and NOT_FOUND are the only answers.
func (s *Shard) FirstAnswer(cmd *record.Command) Result {
	defer s.instances.Release()
	if publish := cmd.Request.GetPublish(); publish != nil {
		if s.correlationBuffers.WouldStart(cmd, publish) {
			return Result{Code: api.Code_NOT_FOUND}
		}
		return state.Refuse(api.Code_UNKNOWN, "this message starts no instance")
	}
	result := s.starts.FirstAnswer(cmd)
	if result.Barrier != 0 && s.BarrierIsPending(result.Barrier) {
		return state.Refuse(api.Code_UNKNOWN, "this start is stored, but the waits that it leads to are not open yet: repeat it with the same request id")
	}
	return result
}

// Passed returns the latest time that has surely come, by the entries applied so far.
func (s *Shard) Passed() int64 { return s.Meta.Passed }

// TimersPassed is Passed by the replicas' wall clocks too.
func (s *Shard) TimersPassed() int64 { return s.Meta.Passed - s.WallsBehind }

// Now returns the latest time that may have come.
func (s *Shard) Now() int64 { return s.Meta.Now }

// Settings returns the settings last logged.
func (s *Shard) Settings() *record.Settings { return s.Meta.Settings }

// Outbox visits the unconfirmed envelopes for some slots, beginning after the outbox key given, if any.
func (s *Shard) Outbox(slots keys.Range, afterKey []byte, visit func(*record.Envelope) bool) {
	s.Backlog(slots, afterKey, nil, visit)
}

// Backlog is Outbox, but may leave out the envelopes whose serials are in flight.
func (s *Shard) Backlog(slots keys.Range, afterKey []byte, inFlight map[uint64]struct{}, visit func(*record.Envelope) bool) {
	s.outbox.Visit(slots, afterKey, inFlight, func(m *record.Envelope) bool { return visit(s.withVariables(m)) })
}

// Unconfirmed returns the envelope with an outbox key and a serial, or nil if it has been confirmed or replaced.
func (s *Shard) Unconfirmed(key []byte, serial uint64) *record.Envelope {
	return s.withVariables(s.outbox.Unconfirmed(key, serial))
}

// HoldsBack reports whether an envelope of the outbox has to wait for another one.
func (s *Shard) HoldsBack(m *record.Envelope) bool { return s.signalWaits.HoldsBack(m) }

// RootDefinition returns the definition that the first instance of a call tree was started with, or zero if the member
// is gone.
func (s *Shard) RootDefinition(member uint64) uint64 {
	defer s.instances.Release()
	if i := s.instances.Get(member); i != nil {
		if root := s.instances.Get(i.CallTree()); root != nil {
			return root.FirstDefinition()
		}
	}
	return 0
}

// withVariables completes an envelope from the outbox, or nil. Its message or signal is swept only once the envelope has had its effect.
func (s *Shard) withVariables(m *record.Envelope) *record.Envelope {
	if m.GetDeliveryAttempt() != nil {
		m.Variables = s.correlationBuffers.Message(m.DeliveryAttempt.Message).GetVariables()
		for _, next := range m.DeliveryAttempt.Following {
			m.FollowingVariables = append(m.FollowingVariables, s.correlationBuffers.Message(next.Message).GetVariables())
		}
	} else if m.GetSignal() != nil {
		m.Variables = s.directory.BroadcastRow(m.Signal.Key).GetVariables()
	}
	return m
}

// BarrierIsPending reports whether a reply still has to wait for a Result.Barrier. It is for use between commits.
// unlogged has confirmations of the reply barrier's envelopes that are on their way into the log. They count already,
// since their acks stay true, and that saves the reply a commit.
func (s *Shard) BarrierIsPending(name uint64, unlogged ...*record.Confirmation) bool {
	return s.barriers.Counts(name, unlogged...) || outbox.IsOfDelivery(name) && (s.correlationBuffers.Delays(name, unlogged) || s.directory.Delays(name, unlogged))
}

// SignalMayLag is signals.Directory.MayLag.
func (s *Shard) SignalMayLag(key uint64, hasUnlogged bool) bool {
	return s.directory.MayLag(key, hasUnlogged)
}

// journalPage refuses to go on from an event that this journal may not have. A rollback gives the versions of the events that it has
// taken to others, so it begins another history for every older instance. That is named by the last block of keys that it has skipped,
// which differs even between two restores of one backup.
func (s *Shard) journalPage(i *instances.Instance, op *api.GetJournal) *api.Response {
	page := &api.Journal{JournalVersion: i.Version}
	if s.instances.PredatesRollback(i.Key) {
		page.History = s.Meta.SkippedBlock
	}
	switch goesOn := op.From > 1 && (op.Await != nil || op.History != 0); {
	case goesOn && op.History != page.History:
		return api.Failure(api.Code_INVALID_STATE, "the journal's history is %d, not %d: the cluster has been restored or has lost writes, "+
			"so read the journal from its beginning, and give each page's history when you ask for the next", page.History, op.History)
	case goesOn && op.From > i.Version+1:
		return api.Failure(api.Code_INVALID_STATE, "the journal ends at version %d, so the next is not %d", i.Version, op.From)
	}
	page.Events = s.instances.Events(i, max(1, op.From), min(cmp.Or(int(op.Limit), eventsPerPage), maxEventsPerPage))
	page.Ended = i.State.Ended() && max(1, op.From)+uint64(len(page.Events)) > i.Version
	return &api.Response{Result: &api.Response_Journal{Journal: page}}
}
