package engine

import (
	"github.com/millrace-io/millrace/internal/api"
	"github.com/millrace-io/millrace/internal/keys"
	"github.com/millrace-io/millrace/internal/record"
	"github.com/millrace-io/millrace/internal/router"
	"github.com/millrace-io/millrace/internal/wire"
)

// stewardsNode is the engine as a steward.Node.
type stewardsNode Engine

func (e *stewardsNode) Owner(slot uint32) keys.Range { return e.copy.Map().Span(slot) }

func (e *stewardsNode) Deliver(slot uint32, binding *record.Binding, command []byte, done func(receipt *record.Receipt, ok bool)) {
	if binding != nil {
		e.loop.Post(func() { (*Engine)(e).deliverBound(slot, binding, command, done) })
		return
	}
	req := &router.Request{
		To: router.Slot(slot), Body: command,
		Done: func(reply *wire.Reply) { done(reply.GetReceipt(), reply != nil && reply.Status == wire.Reply_DONE) },
	}
	e.loop.Post(func() { e.router.Send(req) })
}

// deliverBound looks up what a mail names. As for a start, only the catalog can say
// that there is no such thing, and the mail waits in its outbox until it has.
func (e *Engine) deliverBound(slot uint32, binding *record.Binding, command []byte, done func(*record.Receipt, bool)) {
	deliver := func(definitions ...uint64) {
		// Two encoded messages, one after the other, decode as one.
		body := append(command, marshal(&record.Command{Definitions: definitions, ChildrenListen: e.copy.Map().ChildrenListen()})...)
		var c *call
		c = e.send(router.Slot(slot), wire.Call_WRITE, body, e.Runtime.Now()+router.Patience, func(response *api.Response) {
			if response.Code == api.Code_OK {
				done(c.receipt, true)
			} else {
				done(nil, false)
			}
		})
	}
	if !e.settled.Load() {
		done(nil, false)
	} else if binding.Kind == record.Binding_SIGNAL_STARTS {
		deliver(e.copy.Map().StartedBySignal(binding.Id)...)
	} else if key := e.copy.Map().Bound(binding); key != 0 {
		deliver(key)
	} else {
		e.newsroom.Refresh(func(fresh bool) {
			if key := e.copy.Map().Bound(binding); key != 0 {
				deliver(key)
			} else if fresh {
				deliver()
			} else {
				done(nil, false)
			}
		})
	}
}

func (e *stewardsNode) Schedules(slots keys.Range, known uint64) ([]*record.Schedule, uint64) {
	m := e.copy.Map()
	if m.Version() == known {
		return nil, known
	}
	return m.Schedules(slots), m.Version()
}

func (e *stewardsNode) Supply(shard uint64, jobType string, available bool) {
	e.loop.Post(func() { e.dispatcher.Supply(shard, jobType, available) })
}
