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
	if len(r.waiting) == maxStatusWaiters || !r.shard.IsOnOffer(req.GetGetMessage().MessageKey) {
		return r.shard.Read(req, r.env.Now())
	}
	r.waiting = append(r.waiting, versionWaiter{req, reply, r.Runtime.Now()})
	return nil
}

// review schedules the reads whose offers have been answered, or that have waited for long enough.
func (r *statusWaiters) review() {
	waiting := r.waiting
	r.waiting = nil
	for _, one := range waiting {
		if r.Runtime.Now()-one.since > readerWait || !r.shard.IsOnOffer(one.req.GetGetMessage().MessageKey) {
			r.reads.readNow(one.req, one.reply)
		} else {
			r.waiting = append(r.waiting, one)
		}
	}
}

func (r *statusWaiters) end() {
	for _, one := range r.waiting {
		one.reply(&wire.Reply{Status: wire.Reply_NOT_LEADER})
	}
}
