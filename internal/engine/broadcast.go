package engine

import (
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/router"
)

// A broadcaster takes clients' signals to the shards.
//
// Normally a broadcast is one write, to the shard that owns the signal's name. That shard keeps the
// directory of the shards with subscriptions, and sends each of them an envelope; shard/signal.go
// goes on from there. If it commits nothing for some time, this node also takes the signal to all other
// shards itself; see broadcast_fallback.go.
type broadcaster struct {
	*core
	calls    *caller
	fallback fallbackSender
}

// A broadcastCall is one client's broadcast. Once it is sent, it belongs to the control loop.
type broadcastCall struct {
	// nameSlot is the slot of the signal's name.
	nameSlot uint32
	sentAt   time.Duration
	deadline time.Duration
	// done is nil once the client has been answered.
	done func(*api.Response)
	// answer is that of the name's shard, once there is one.
	answer *api.Response

	// envelope is what the fallback sends to each of the other shards.
	envelope *record.Envelope
	// fellBack says that the fallback has sent the envelope to at least one shard.
	fellBack bool
	// mayBeDelivered says that one of those shards has not declined it, and so may deliver the signal.
	mayBeDelivered bool
	// inFlight counts the fallback's calls that have not ended.
	inFlight int
}

// broadcast sends a signal to the shard of its name, which cmd.Slot gives. It is safe on any goroutine.
func (b *broadcaster) broadcast(cmd *record.Command, op *api.Broadcast, deadline time.Duration, done func(*api.Response)) {
	c := &broadcastCall{nameSlot: cmd.Slot, deadline: deadline, done: done, envelope: &record.Envelope{
		Variables: op.Variables, BarrierPaths: cmd.BarrierPaths, Signal: &record.Signal{Name: op.Name, RequestId: cmd.Request.RequestId, Fingerprint: cmd.Fingerprint},
	}}
	c.sentAt = b.runtime.Now()
	kind := wire.Call_WRITE
	// The shard decides what a signal starts. This node's cache of the catalog only decides how it is admitted.
	if started := b.catalog.Map().StartedBySignal(op.Name); len(started) > 0 {
		kind = wire.Call_START
		cmd.Definitions = started
	}
	b.calls.send(router.Slot(cmd.Slot), kind, marshal(cmd), deadline, func(answer *api.Response) {
		if answer.Code == api.Code_OK {
			b.fallback.stateOf(c.nameSlot).heardAt = b.runtime.Now()
		}
		c.answer = answer
		c.conclude()
	})
	b.loop.After(probeAfter, func() { b.fallback.watch(c) })
}

// conclude passes the answer on to the client, if it is final.
//
// A refusal promises that nothing happened, but after a fallback other shards may deliver the signal.
// So a refusal then becomes UNKNOWN. Only a reused request id is still refused, once every shard has
// said that it knew the id.
func (c *broadcastCall) conclude() {
	if c.answer == nil || c.done == nil {
		return
	}
	if code := c.answer.Code; c.fellBack && code != api.Code_OK && code != api.Code_UNKNOWN {
		if c.mayBeDelivered || code != api.Code_REQUEST_ID_REUSED {
			c.answer = api.Failure(api.Code_UNKNOWN, "the shard of this signal's name has not confirmed it, and others may deliver it: repeat it with the same request id")
		} else if c.inFlight > 0 {
			return
		}
	}
	done := c.done
	c.done = nil
	c.envelope = nil
	done(c.answer)
}
