package query

import (
	"maps"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/platform/bookkeeping"
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/shard"
)

// endWaiters holds the reads that wait for an instance to end, or for its journal to grow. It checks each commit's list of changed
// instances, so an instance that nobody waits for costs nothing.
type endWaiters struct {
	*Reader
	waiting map[uint64][]endWaiter
	count   int
	changes []shard.Change
}

type endWaiter struct {
	req   *api.Request
	reply replica.Reply
	until time.Duration
}

// await returns the answer if the instance has ended. Otherwise it returns nil, and replies later.
func (e *endWaiters) await(req *api.Request, reply replica.Reply) *api.Response {
	op := req.GetGetInstance()
	if !e.Shard.Active(op.InstanceKey) {
		return e.Shard.Read(req, e.Env.Now())
	}
	e.enqueue(op.InstanceKey, op.Await, req, reply)
	return nil
}

// watch is await for a journal that has nothing new.
func (e *endWaiters) watch(req *api.Request, reply replica.Reply) *api.Response {
	if e.Shard.LacksRollback(e.Node.Losses()) { // Until then, it has the name of the history that was lost.
		return api.RefuseForNow(api.Code_UNAVAILABLE, "the shard has not yet logged a loss that was accepted")
	}
	if response := e.Shard.Read(req, e.Env.Now()); !response.GetJournal().IsQuiet() {
		return response
	}
	e.enqueue(req.GetGetJournal().InstanceKey, req.GetGetJournal().Await, req, reply)
	return nil
}

func (e *endWaiters) enqueue(key uint64, await *api.Await, req *api.Request, reply replica.Reply) {
	if e.count >= maxReaders {
		reply(wire.Overloaded(api.Refusal{Reason: api.Reason_QUEUE_FULL, Words: "too many callers wait for its instances"}))
		return
	}
	e.waiting[key] = append(e.waiting[key], endWaiter{req, reply, e.Runtime.Now() + min(readerWait, time.Duration(await.Timeout)*time.Millisecond)})
	e.count++
}

// answer goes through the queues again, because thousands may wait for one large instance.
func (e *endWaiters) answer(one endWaiter) { e.readNow(one.req, one.reply) }

func (e *endWaiters) committed() {
	if e.count == 0 {
		return
	}
	e.changes = e.Shard.AppendChanges(e.changes[:0], e.Shard.LastChange())
	for _, c := range e.changes {
		if e.waiting[c.Instance] != nil {
			hasEnded := !e.Shard.Active(c.Instance)
			e.release(c.Instance, func(one endWaiter) bool { return hasEnded || one.req.GetGetJournal() != nil }, e.answer)
		}
	}
}

func (e *endWaiters) expire(now time.Duration) {
	for _, key := range slices.Sorted(maps.Keys(e.waiting)) {
		e.release(key, func(one endWaiter) bool { return one.until <= now }, e.answer)
	}
}

func (e *endWaiters) end() {
	for _, key := range slices.Sorted(maps.Keys(e.waiting)) {
		e.release(key, func(endWaiter) bool { return true }, func(one endWaiter) { one.reply(&wire.Reply{Status: wire.Reply_NOT_LEADER}) })
	}
}

// release answers and removes those of an instance's waiters that which selects.
func (e *endWaiters) release(key uint64, which func(endWaiter) bool, answer func(endWaiter)) {
	var staying []endWaiter
	for _, one := range e.waiting[key] {
		if which(one) {
			e.count--
			answer(one)
		} else {
			staying = append(staying, one)
		}
	}
	if e.count < 0 {
		bookkeeping.Broken("shard %d: %d callers wait for instances to end, after those of instance %d left", e.ID, e.count, key)
		e.count = 0
	}
	e.waiting[key] = staying
	if staying == nil {
		delete(e.waiting, key)
	}
}
