package shard

import (
	"bytes"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// The bounds of a page.
const (
	eventsPerPage     = 1000
	maxEventsPerPage  = 10000
	eventBytesPerPage = 2 << 20
	keysPerPage       = 2000
)

// Read answers a request for what the shard holds now. It changes no row. The
// shard's own time stands still while nothing is logged, so the caller gives it.
func (s *Shard) Read(req *api.Request, now int64) *api.Response {
	defer s.instances.release()
	var res api.Response
	switch op := req.Op.(type) {
	case *api.Request_GetInstance:
		if i := s.instance(op.GetInstance.InstanceKey); i != nil {
			return s.describe(i, op.GetInstance)
		}
	case *api.Request_GetJournal:
		if i := s.instance(op.GetJournal.InstanceKey); i != nil {
			limit := min(int(op.GetJournal.Limit), maxEventsPerPage)
			if limit == 0 {
				limit = eventsPerPage
			}
			events := s.events(i, max(1, op.GetJournal.From), limit)
			res.Result = &api.Response_Journal{Journal: &api.Journal{Events: events, JournalVersion: i.Version}}
		}
	case *api.Request_GetUserTask:
		if task := s.userTask(op.GetUserTask.UserTaskKey); task != nil {
			res.Result = &api.Response_UserTask{UserTask: task}
		}
	case *api.Request_GetMessage:
		if msg := s.message(op.GetMessage.MessageKey); msg != nil {
			res.Result = &api.Response_Message{Message: s.messageStatus(op.GetMessage.MessageKey, msg, now)}
		}
	case *api.Request_GetSignal:
		if b := s.broadcastRow(op.GetSignal.SignalKey); b != nil {
			res.Result = &api.Response_Signal{Signal: &api.SignalStatus{
				Key: op.GetSignal.SignalKey, Name: b.Name, BroadcastAt: b.At, Complete: len(b.Delivering) == 0 && len(b.Unstarted) == 0,
				Delivered: b.Delivered, Shards: b.Shards, ShardsDone: b.Shards - uint32(len(b.Delivering)),
			}}
		}
	case *api.Request_ListInstances:
		res.Result = &api.Response_Keys{Keys: &api.Keys{Keys: s.list(op.ListInstances.After)}}
	}
	if res.Result == nil {
		key, noun := req.Target()
		return api.Failure(api.Code_NOT_FOUND, "%s", notFound(noun, key).Detail)
	}
	return &res
}

func (s *Shard) describe(i *instance, req *api.GetInstance) *api.Response {
	inst := i.Instance
	if req.Version != 0 && req.Version != i.Version {
		var refusal *api.Response
		inst, refusal = s.past(i, req.Version)
		if refusal != nil {
			return refusal
		}
	}
	described := inst.Describe()
	described.Variables = bytes.Clone(inst.Variables(req.Await.GetFetchVariables()))
	described.Summary.Definition = s.Definition(inst.DefinitionKey)
	return &api.Response{Result: &api.Response_Instance{Instance: described}}
}

// Active reports whether an instance is kept and has not ended.
func (s *Shard) Active(key uint64) bool {
	defer s.instances.release()
	i := s.instance(key)
	return i != nil && i.State == api.State_ACTIVE
}

// Definition returns a definition that the shard has logged.
func (s *Shard) Definition(key uint64) *api.Definition { return s.model(key).definition }

func (s *Shard) events(i *instance, from uint64, limit int) []*api.Event {
	var page []*api.Event
	size := 0
	add := func(first uint64, steps []byte) bool {
		events, err := i.Events(steps, first)
		check(err)
		for _, e := range events {
			if e.Version >= from && len(page) < limit && size < eventBytesPerPage {
				page = append(page, e)
				size = size + len(e.Variables) + len(e.ErrorMessage)
			}
		}
		return len(page) < limit && size < eventBytesPerPage
	}
	if from <= i.head.chunked {
		s.chunks(i.Key, from, add)
	}
	add(i.head.chunked+1, bytes.Clone(i.tail()))
	return page
}

func (s *Shard) messageStatus(key uint64, msg *record.Message, now int64) *api.MessageStatus {
	status := &api.MessageStatus{
		Key: key, Name: msg.Name, CorrelationKey: msg.CorrelationKey, MessageId: msg.MessageId,
		PublishedAt: msg.PublishedAt, ExpiresAt: msg.ExpiresAt, Deliveries: msg.Deliveries,
	}
	if len(msg.Deliveries) > 0 {
		status.State = api.MessageStatus_DELIVERED
	} else if now > msg.ExpiresAt && !s.mailboxOf(key, msg).offering(msg) {
		status.State = api.MessageStatus_EXPIRED
	}
	return status
}

// list returns a page of the keys above afterKey. The start table is ordered by
// slot and not within one, so a page is made of whole slots.
func (s *Shard) list(afterKey uint64) []uint64 {
	var page []uint64
	slot := max(keys.Slot(afterKey), s.Slots.First)
	s.rows.Scan(in(tableStart).slot(slot), in(tableStart).end(), func(_, value []byte) bool {
		var answer record.Answer
		decode(value, &answer)
		if keys.Slot(answer.Key) != slot && len(page) >= keysPerPage {
			return false
		}
		slot = keys.Slot(answer.Key)
		if answer.Key > afterKey && s.kept(answer.Key) {
			page = append(page, answer.Key)
		}
		return true
	})
	slices.Sort(page)
	return page[:min(len(page), keysPerPage)]
}

// kept reports whether an instance that has a start row is still stored. The row
// can outlast it, but only once some journal has been deleted.
func (s *Shard) kept(key uint64) bool {
	return !s.meta.IdsOutliveJournals || s.rows.Get(in(tableInstance).key(key)) != nil
}
