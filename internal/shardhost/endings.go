package shardhost

import (
	"maps"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/shard"
)

// endings holds the reads that wait for an instance to end. It looks at the commit
// order, so that an instance that nobody waits for pays nothing.
type endings struct {
	*leaderState
	waiting map[uint64][]awaiter
	count   int
	changes []shard.Change
}

type awaiter struct {
	req   *api.Request
	reply replica.Reply
	until time.Duration
}

func (e *endings) await(req *api.Request, reply replica.Reply) {
	op := req.GetGetInstance()
	one := awaiter{req, reply, e.Runtime.Now() + min(readerWait, time.Duration(op.Await.Timeout)*time.Millisecond)}
	switch {
	case !e.shard.Active(op.InstanceKey):
		e.answer(one)
	case e.count < maxReaders:
		e.waiting[op.InstanceKey] = append(e.waiting[op.InstanceKey], one)
		e.count = e.count + 1
	default:
		reply(&wire.Reply{Status: wire.Reply_OVERLOADED, Reason: "too many callers wait for its instances to end"})
	}
}

func (e *endings) answer(one awaiter) {
	one.reply(&wire.Reply{Response: e.shard.Read(one.req, e.seat.Now())})
}

func (e *endings) committed() {
	if e.count == 0 {
		return
	}
	e.changes = e.shard.AppendChanges(e.changes[:0], e.shard.LastChange())
	for _, c := range e.changes {
		if e.waiting[c.Instance] != nil && !e.shard.Active(c.Instance) {
			e.release(c.Instance, func(awaiter) bool { return true }, e.answer)
		}
	}
}

func (e *endings) expire(now time.Duration) {
	for _, key := range slices.Sorted(maps.Keys(e.waiting)) {
		e.release(key, func(one awaiter) bool { return one.until <= now }, e.answer)
	}
}

func (e *endings) end() {
	for _, key := range slices.Sorted(maps.Keys(e.waiting)) {
		e.release(key, func(awaiter) bool { return true }, func(one awaiter) { one.reply(&wire.Reply{Status: wire.Reply_NOT_LEADER}) })
	}
}

func (e *endings) release(key uint64, which func(awaiter) bool, answer func(awaiter)) {
	var staying []awaiter
	for _, one := range e.waiting[key] {
		if which(one) {
			e.count--
			answer(one)
		} else {
			staying = append(staying, one)
		}
	}
	e.waiting[key] = staying
	if staying == nil {
		delete(e.waiting, key)
	}
}
