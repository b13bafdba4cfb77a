package shardhost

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
	*leaderState
	waiting []versionWaiter
	changes []shard.Change
}

type versionWaiter struct {
	*api.GetView
	reply replica.Reply
	since time.Duration
}

func (r *versionWaiters) read(req *api.GetView, reply replica.Reply) {
	switch one := (versionWaiter{req, reply, r.Runtime.Now()}); {
	case r.answer(one):
	case len(r.waiting) < maxReaders:
		r.waiting = append(r.waiting, one)
	default:
		reply(&wire.Reply{Status: wire.Reply_OVERLOADED, Reason: "too many readers wait for a version"})
	}
}

// answer replies to a read if it can, and reports whether it did.
func (r *versionWaiters) answer(one versionWaiter) bool {
	var summary *api.View
	switch kept := r.shard.Visit(one.InstanceKey, func(kept shard.Kept) { summary = kept.View() }); {
	case !kept:
		one.reply(&wire.Reply{Response: api.Failure(api.Code_NOT_FOUND,
			"there is no process instance with key %d: it never existed, or is no longer kept", one.InstanceKey)})
	case summary.JournalVersion >= one.MinVersion:
		one.reply(&wire.Reply{Response: &api.Response{Result: &api.Response_View{View: summary}}})
	default:
		return false
	}
	return true
}

// committed answers the reads whose instances the last commit advanced far enough.
func (r *versionWaiters) committed() {
	if len(r.waiting) == 0 {
		return
	}
	r.changes = r.shard.AppendChanges(r.changes[:0], r.shard.LastChange())
	reached := make(map[uint64]uint64, len(r.changes))
	for _, c := range r.changes {
		reached[c.Instance] = c.Version
	}
	r.waiting = slices.DeleteFunc(r.waiting, func(one versionWaiter) bool { return reached[one.InstanceKey] >= one.MinVersion && r.answer(one) })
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
