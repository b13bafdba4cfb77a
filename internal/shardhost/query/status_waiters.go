package query

import (
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

// maxStatusWaiters keeps what each commit has to look at small.
const maxStatusWaiters = 1024

// statusWaiters delays the read of a message's status while the message is being delivered. A publication is acknowledged by the
// taker's ack, a commit before the correlation buffer records the delivery. Its sender must not read it as buffered then.
// The same goes for a signal, which is acknowledged by the acks of the shards that have delivered it.
type statusWaiters struct {
	*Reader
	waiting []versionWaiter
	// inherited is the last block of keys from before this term.
	inherited uint64
}

// mayLag reports whether the status that a request reads may be behind an acknowledgement.
func (r *statusWaiters) mayLag(req *api.Request) bool {
	key, _ := req.Target()
	if req.GetGetSignal() == nil {
		return r.Shard.IsInFlight(key)
	}
	return r.Shard.SignalMayLag(key, r.sender.HasUnloggedAcks(key) || keys.Block(key) <= r.inherited)
}

// read returns the answer, or else nil and replies later.
func (r *statusWaiters) read(req *api.Request, reply replica.Reply) *api.Response {
	if !r.mayLag(req) {
		return r.Shard.Read(req, r.Env.Now())
	}
	if len(r.waiting) == maxStatusWaiters {
		return statusUnknown()
	}
	r.waiting = append(r.waiting, versionWaiter{req, reply, r.Runtime.Now()})
	return nil
}

func statusUnknown() *api.Response {
	return api.Failure(api.Code_UNAVAILABLE, "its status is not known until a shard to which it was sent has answered: try again")
}

// review schedules the reads whose statuses are known, and refuses those that have waited for long enough.
func (r *statusWaiters) review() {
	waiting := r.waiting
	r.waiting = nil
	for _, one := range waiting {
		switch {
		case !r.mayLag(one.req):
			r.readNow(one.req, one.reply)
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
