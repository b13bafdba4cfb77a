package engine

import (
	"github.com/millrace-io/millrace/internal/catalog"
	"github.com/millrace-io/millrace/internal/keys"
	"github.com/millrace-io/millrace/internal/router"
	"github.com/millrace-io/millrace/internal/wire"
)

// stewardsNode is the engine as a steward.Node.
type stewardsNode Engine

func (e *stewardsNode) Owner(slot uint32) keys.Range { return catalog.Slots(e.copy.Map().Owner(slot)) }

func (e *stewardsNode) Deliver(slot uint32, command []byte, done func(ok bool)) {
	req := &router.Request{
		Group: e.copy.Map().Owner(slot).Id, Body: command,
		Done: func(reply *wire.Reply) { done(reply != nil && reply.Status == wire.Reply_DONE) },
	}
	e.loop.Post(func() { e.router.Send(req) })
}

func (e *stewardsNode) Supply(shard uint64, jobType string, available bool) {
	e.loop.Post(func() { e.dispatcher.Supply(shard, jobType, available) })
}
