package wire

import (
	"sync"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// Each request takes a few calls and replies, which live for microseconds. Recycled ones are still in the processor's cache.
var (
	spareCalls   = sync.Pool{New: func() any { return new(Call) }}
	spareReplies = sync.Pool{New: func() any { return new(Reply) }}
)

// NewCall returns an empty call.
func NewCall() *Call { return spareCalls.Get().(*Call) }

// NewReply returns an empty reply.
func NewReply() *Reply { return spareReplies.Get().(*Reply) }

// Done returns the reply to a call that has been served.
func Done(response *api.Response, ack *record.Ack) *Reply {
	reply := NewReply()
	reply.Response = response
	reply.Ack = ack
	return reply
}

// Recycle gives up a call that nothing else refers to. Its body stays valid.
func (c *Call) Recycle() {
	*c = Call{}
	spareCalls.Put(c)
}

// Recycle gives up a reply that nothing else refers to. The messages in it stay valid.
func (r *Reply) Recycle() {
	*r = Reply{}
	spareReplies.Put(r)
}
