package engine

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/shardhost"
	"github.com/millrace-io/millrace/internal/transport/router"
)

// stewardsNode is the engine as a shardhost.Node.
type stewardsNode Engine

func (e *stewardsNode) Owner(slot uint32) keys.Range { return e.catalog.Map().Span(slot) }

func (e *stewardsNode) Deliver(slot uint32, binding *record.Binding, command []byte, done func(*record.Receipt, shardhost.Outcome)) {
	if binding != nil {
		e.loop.Post((&boundMail{(*Engine)(e), slot, binding, command, done}).lookUp)
		return
	}
	req := &router.Request{To: router.Slot(slot), Body: command, Done: func(reply *wire.Reply) {
		if reply != nil && reply.Status == wire.Reply_DONE {
			done(reply.Receipt, shardhost.Logged)
		} else {
			done(nil, shardhost.Unconfirmed)
		}
	}}
	e.loop.Post(func() { e.router.Send(req) })
}

// A boundMail names a resource, which the node looks up for the shard that gets it.
type boundMail struct {
	engine  *Engine
	slot    uint32
	binding *record.Binding
	command []byte
	done    func(*record.Receipt, shardhost.Outcome)
}

// lookUp goes by the rule for a start: only the catalog can say that there is no such
// thing, and the mail waits in its outbox until it has.
func (m *boundMail) lookUp() {
	e := m.engine
	if m.binding.Kind == record.Binding_SIGNAL_STARTS {
		// The receiver decides what a signal starts. These only decide how it is admitted.
		m.deliver(e.catalog.Map().StartedBySignal(m.binding.Id)...)
	} else if !e.settled.Load() {
		m.done(nil, shardhost.Unconfirmed)
	} else if key := e.catalog.Map().Bound(m.binding); key != 0 {
		m.deliver(key)
	} else {
		e.gossip.Refresh(func(fresh bool) {
			if key := e.catalog.Map().Bound(m.binding); key != 0 {
				m.deliver(key)
			} else if fresh {
				m.deliver()
			} else {
				m.done(nil, shardhost.Unconfirmed)
			}
		})
	}
}

// deliver has what starts instances admitted like a client's start. A signal whose starts
// are refused still goes to the instances that wait for it.
func (m *boundMail) deliver(definitions ...uint64) {
	kind := wire.Call_WRITE
	if len(definitions) > 0 && m.binding.Kind != record.Binding_DECISION {
		kind = wire.Call_START
	}
	m.send(kind, &record.Command{Definitions: definitions}, func(response *api.Response, receipt *record.Receipt) {
		switch code := response.Code; {
		case code == api.Code_OK:
			m.done(receipt, shardhost.Logged)
		case code != api.Code_RESOURCE_EXHAUSTED || kind != wire.Call_START:
			m.done(nil, shardhost.Unconfirmed)
		case m.binding.Kind == record.Binding_SIGNAL_STARTS:
			m.send(wire.Call_WRITE, &record.Command{PostponeStarts: true}, func(*api.Response, *record.Receipt) { m.done(nil, shardhost.Postponed) })
		default:
			m.done(nil, shardhost.Postponed)
		}
	})
}

func (m *boundMail) send(kind wire.Call_Kind, more *record.Command, done func(*api.Response, *record.Receipt)) {
	e := m.engine
	more.BarrierPaths = e.catalog.Map().BarrierPaths()
	// Two encoded messages, one after the other, decode as one.
	body := slices.Concat(m.command, marshal(more))
	e.ask(router.Slot(m.slot), kind, body, e.Runtime.Now()+router.Timeout, done)
}

func (e *stewardsNode) Schedules(slots keys.Range, known uint64) ([]*record.Schedule, uint64) {
	m := e.catalog.Map()
	if m.Version() == known {
		return nil, known
	}
	return m.Schedules(slots), m.Version()
}

func (e *stewardsNode) StartEvents(slots keys.Range, since uint64) *record.StartEvents {
	m := e.catalog.Map()
	if m.StartEventsVersion() <= since {
		return nil
	}
	return m.StartEvents(slots)
}

func (e *stewardsNode) Model(definition uint64) *record.Model {
	return e.catalog.Map().Model(definition)
}

func (e *stewardsNode) Supply(shard uint64, jobType string, available bool) {
	e.loop.Post(func() { e.dispatcher.Supply(shard, jobType, available) })
}

func (e *stewardsNode) Expect(bytes int) {
	if e.ExpectMemory != nil {
		e.ExpectMemory(bytes)
	}
}
