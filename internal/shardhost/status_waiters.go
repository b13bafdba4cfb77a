package shardhost

import (
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

// maxStatusWaiters keeps what each commit has to look at small.
const maxStatusWaiters = 1024

// statusWaiters delays the read of a message's status while the message is on offer. A publication is acknowledged by the
// taker's receipt, a commit before the mailbox records the delivery. Its sender must not read it as buffered then.
type statusWaiters struct {
	*leaderState
	waiting []versionWaiter
}

// read returns the answer, or else nil and replies later.
func (r *statusWaiters) read(req *api.Request, reply replica.Reply) *api.Response {
	if !r.shard.IsOnOffer(req.GetGetMessage().MessageKey) {
		return r.shard.Read(req, r.env.Now())
	}
	if len(r.waiting) == maxStatusWaiters {
		return statusUnknown()
	}
	r.waiting = append(r.waiting, versionWaiter{req, reply, r.Runtime.Now()})
	return nil
}

func statusUnknown() *api.Response {
	return api.Failure(api.Code_UNAVAILABLE, "the message has been offered to an instance whose shard has not answered yet: try again")
}

// review schedules the reads whose offers have been answered, and refuses those that have waited for long enough.
func (r *statusWaiters) review() {
	waiting := r.waiting
	r.waiting = nil
	for _, one := range waiting {
		switch {
		case !r.shard.IsOnOffer(one.req.GetGetMessage().MessageKey):
			r.reads.readNow(one.req, one.reply)
		case r.Runtime.Now()-one.since > readerWait:
			one.reply(wire.Done(statusUnknown(), nil))
		default:
			r.waiting = append(r.waiting, one)
		}
	}
}

func (r *statusWaiters) end() {
	for _, one := range r.waiting {
		one.reply(&wire.Reply{Status: wire.Reply_NOT_LEADER})
	}
}
