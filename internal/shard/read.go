package shard

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/shard/rows"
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
	defer s.instances.cache.release()
	var res api.Response
	switch op := req.Op.(type) {
	case *api.Request_GetInstance:
		if i := s.instances.get(op.GetInstance.InstanceKey); i != nil {
			return s.instances.describe(i, op.GetInstance)
		}
	case *api.Request_GetJournal:
		if i := s.instances.get(op.GetJournal.InstanceKey); i != nil {
			limit := min(int(op.GetJournal.Limit), maxEventsPerPage)
			if limit == 0 {
				limit = eventsPerPage
			}
			events := s.instances.events(i, max(1, op.GetJournal.From), limit)
			res.Result = &api.Response_Journal{Journal: &api.Journal{Events: events, JournalVersion: i.Version}}
		}
	case *api.Request_GetUserTask:
		if task := s.instances.userTask(op.GetUserTask.UserTaskKey); task != nil {
			res.Result = &api.Response_UserTask{UserTask: task}
		}
	case *api.Request_GetMessage:
		if msg := s.mailboxes.message(op.GetMessage.MessageKey); msg != nil {
			res.Result = &api.Response_Message{Message: s.mailboxes.status(op.GetMessage.MessageKey, msg, now)}
		} else if status := rows.Load[api.MessageStatus](s.rows, keptStatusKey(op.GetMessage.MessageKey)); status != nil {
			res.Result = &api.Response_Message{Message: status}
		}
	case *api.Request_GetSignal:
		if b := s.directory.broadcastRow(op.GetSignal.SignalKey); b != nil {
			res.Result = &api.Response_Signal{Signal: &api.SignalStatus{
				Key: op.GetSignal.SignalKey, Name: b.Name, BroadcastAt: b.At, Complete: len(b.Delivering) == 0 && len(b.Unstarted) == 0,
				Delivered: b.Delivered, Shards: b.Shards, ShardsDone: b.Shards - uint32(len(b.Delivering)),
			}}
		}
	case *api.Request_GetBatches:
		res.Result = &api.Response_Batches{Batches: s.batches.read(op.GetBatches.BatchKey)}
	case *api.Request_ListInstances:
		limit := min(cmp.Or(int(op.ListInstances.Limit), keysPerPage), keysPerPage)
		res.Result = &api.Response_Keys{Keys: &api.Keys{Keys: s.starts.list(op.ListInstances.After, limit)}}
	}
	if res.Result == nil {
		key, noun := req.Target()
		return api.Failure(api.Code_NOT_FOUND, "%s", notFound(noun, key).Detail)
	}
	return &res
}

// IsSmallRead reports whether a read of one object is sure to be cheap. It looks at two rows at most.
func (s *Shard) IsSmallRead(req *api.Request) bool {
	if req.GetGetMessage() != nil || req.GetGetSignal() != nil {
		return true
	}
	key, _ := req.Target()
	row := s.rows.Get(rows.In(tableInstance).Key(keys.Head(key)))
	if row == nil {
		// A user task may belong to any instance, by an alias. Any other read will find nothing.
		return req.GetGetUserTask() == nil
	}
	var h head
	for _, field := range h.fields() {
		value, n := binary.Uvarint(row)
		*field = value
		row = row[max(0, n):]
	}
	// A journal gets its first snapshot at minSnapshotSpan bytes.
	return h.snapshot == 0 && (s.models.head(h.definition).ParseWork < SliceParseWork || s.CachedModel(h.definition) != nil)
}

// describe answers a GetInstance request.
func (it *instanceTable) describe(i *instance, req *api.GetInstance) *api.Response {
	inst := i.Instance
	if req.Version != 0 && req.Version != i.Version {
		var refusal *api.Response
		inst, refusal = it.past(i, req.Version)
		if refusal != nil {
			return refusal
		}
	}
	described := inst.Describe(req.Await.GetFetchVariables()...)
	described.Variables = bytes.Clone(described.Variables)
	described.Summary.Definition = it.models.definition(inst.DefinitionKey)
	return &api.Response{Result: &api.Response_Instance{Instance: described}}
}

// Active reports whether an instance is kept and has not ended.
func (s *Shard) Active(key uint64) bool {
	defer s.instances.cache.release()
	i := s.instances.get(key)
	return i != nil && i.State == api.State_ACTIVE
}

// Definition returns a definition that the shard has logged.
func (s *Shard) Definition(key uint64) *api.Definition { return s.models.definition(key) }

// events returns a page of an instance's journal, from a version on.
func (it *instanceTable) events(i *instance, from uint64, limit int) []*api.Event {
	var page []*api.Event
	size := 0
	parsedBefore := it.models.parseWork
	// Each migration brings another model, which may have to be parsed.
	hasRoom := func() bool {
		return len(page) == 0 || len(page) < limit && size < eventBytesPerPage && it.models.parseWork-parsedBefore < SliceParseWork
	}
	add := func(first uint64, steps []byte) bool {
		events, err := i.Events(steps, first)
		rows.Check(err)
		for _, e := range events {
			if e.Version >= from && len(page) < limit && size < eventBytesPerPage {
				page = append(page, e)
				size += e.SizeVT()
			}
		}
		return hasRoom()
	}
	if from <= i.head.chunked {
		it.chunks(i.Key, from, add)
	}
	if hasRoom() {
		add(i.head.chunked+1, bytes.Clone(i.tail()))
	}
	return page
}

// kept reports whether an instance that has a start row is still stored. The row
// can outlast it, but only once some journal has been deleted.
func (it *instanceTable) kept(key uint64) bool {
	return !it.meta.IdsOutliveJournals || it.rows.Get(rows.In(tableInstance).Key(key)) != nil
}
