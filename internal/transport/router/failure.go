package router

import (
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

// A Failure says why a request has ended without its group's answer. Request.InDoubt says whether it may take effect all the same.
type Failure struct {
	Cause Cause
	// Refusal says why the group is Overloaded, and Model names the definition that it NeedsModel for.
	Refusal api.Refusal
	Model   uint64
}

// A Cause is a kind of Failure.
type Cause uint8

const (
	// NoReply says that none came in time.
	NoReply Cause = iota
	Overloaded
	NeedsModel
	// NotYet says that the call may have taken effect, but its answer is not ready. Only a request that HearsNotYet gets it.
	NotYet
	// Moved says that the shard has ended. Only a request that names a shard gets it.
	Moved
)

var causes = map[wire.Reply_Status]Cause{wire.Reply_OVERLOADED: Overloaded, wire.Reply_NEEDS_MODEL: NeedsModel, wire.Reply_NOT_YET: NotYet, wire.Reply_MOVED: Moved}

// end tells the caller of the last reply, which is nil if none came.
func (req *Request) end(reply *wire.Reply) {
	switch {
	case reply == nil:
		req.OnFailure(Failure{Cause: NoReply})
	case reply.Status == wire.Reply_DONE:
		req.OnAnswer(reply)
	default:
		req.OnFailure(Failure{causes[reply.Status], reply.Refusal(), reply.Model})
	}
}

// Regardless has a request call done however it ends.
func (req *Request) Regardless(done func()) *Request {
	req.OnAnswer = func(*wire.Reply) { done() }
	req.OnFailure = func(Failure) { done() }
	return req
}
