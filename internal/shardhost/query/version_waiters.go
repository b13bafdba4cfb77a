package query

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/shard"
)

const (
	// readerWait is how long one attempt waits for a version. The router makes more attempts until its
	// deadline.
	readerWait = 2 * time.Second
	maxReaders = 10_000
)

// versionWaiters answers GetView reads. A read waits until its instance's journal has reached the version
// that it asks for, which lets a client read its own writes.
type versionWaiters struct {
	*Reader
	waiting []versionWaiter
	changes []shard.Change
}

type versionWaiter struct {
	req   *api.Request
	reply replica.Reply
	since time.Duration
}

// read returns the answer if there is one yet. Otherwise it returns nil, and replies later.
func (r *versionWaiters) read(req *api.Request, reply replica.Reply) *api.Response {
	op := req.GetGetView()
	var summary *api.View
	switch kept := r.Shard.Visit(op.InstanceKey, func(kept shard.Kept) { summary = kept.View() }); {
	case !kept:
		return api.Failure(api.Code_NOT_FOUND, "there is no process instance with key %d: it never existed, or is no longer kept", op.InstanceKey)
	case summary.JournalVersion >= op.MinVersion:
		return &api.Response{Result: &api.Response_View{View: summary}}
	case len(r.waiting) < maxReaders:
		r.waiting = append(r.waiting, versionWaiter{req, reply, r.Runtime.Now()})
	default:
		reply(wire.Overloaded(api.Refusal{Reason: api.Reason_QUEUE_FULL, Words: "too many readers wait for a version"}))
	}
	return nil
}

// committed schedules the reads whose instances the last commit advanced far enough.
func (r *versionWaiters) committed() {
	if len(r.waiting) == 0 {
		return
	}
	r.changes = r.Shard.AppendChanges(r.changes[:0], r.Shard.LastChange())
	reached := make(map[uint64]uint64, len(r.changes))
	for _, c := range r.changes {
		reached[c.Instance] = c.Version
	}
	var ready []versionWaiter
	r.waiting = slices.DeleteFunc(r.waiting, func(one versionWaiter) bool {
		op := one.req.GetGetView()
		if reached[op.InstanceKey] < op.MinVersion {
			return false
		}
		ready = append(ready, one)
		return true
	})
	for _, one := range ready {
		r.ask(one.req, one.reply)
	}
}

func (r *versionWaiters) expire(now time.Duration) {
	for ; len(r.waiting) > 0 && now-r.waiting[0].since > readerWait; r.waiting = r.waiting[1:] {
		r.waiting[0].reply(&wire.Reply{Status: wire.Reply_NOT_YET})
	}
}

func (r *versionWaiters) end() {
	for _, one := range r.waiting {
		one.reply(&wire.Reply{Status: wire.Reply_NOT_LEADER})
	}
}
