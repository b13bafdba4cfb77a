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
	// readerWait is how long one attempt waits for a version. The router makes more
	// attempts, for as long as its patience lasts.
	readerWait = 2 * time.Second
	maxReaders = 10_000
)

// readers sums up instances, once their journals are long enough.
type readers struct {
	*leaderState
	waiting []reader
	changes []shard.Change
}

type reader struct {
	*api.GetView
	reply replica.Reply
	since time.Duration
}

func (r *readers) read(req *api.GetView, reply replica.Reply) {
	switch one := (reader{req, reply, r.Runtime.Now()}); {
	case r.answer(one):
	case len(r.waiting) < maxReaders:
		r.waiting = append(r.waiting, one)
	default:
		reply(&wire.Reply{Status: wire.Reply_OVERLOADED, Reason: "too many readers wait for a version"})
	}
}

func (r *readers) answer(one reader) bool {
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

// committed answers those whose instances the last commit moved.
func (r *readers) committed() {
	if len(r.waiting) == 0 {
		return
	}
	r.changes = r.shard.AppendChanges(r.changes[:0], r.shard.LastChange())
	reached := make(map[uint64]uint64, len(r.changes))
	for _, c := range r.changes {
		reached[c.Instance] = c.Version
	}
	r.waiting = slices.DeleteFunc(r.waiting, func(one reader) bool { return reached[one.InstanceKey] >= one.MinVersion && r.answer(one) })
}

func (r *readers) expire(now time.Duration) {
	for ; len(r.waiting) > 0 && now-r.waiting[0].since > readerWait; r.waiting = r.waiting[1:] {
		r.waiting[0].reply(&wire.Reply{Status: wire.Reply_NOT_YET})
	}
}

func (r *readers) end() {
	for _, one := range r.waiting {
		one.reply(&wire.Reply{Status: wire.Reply_NOT_LEADER})
	}
}
