package engine

import (
	"cmp"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/transport/router"
)

// expiryTimeout is how long the read of an overdue message waits to learn that it has expired. It covers an election.
const expiryTimeout = 2 * time.Second

// A publication is a client's message on its way to its mailbox. If it may have a wait of which the
// mailbox has not heard, it is sent a second time; see shard/message_horizon.go.
type publication struct {
	frontend *frontend
	command  *record.Command
	kind     wire.Call_Kind
	deadline time.Duration
	done     func(*api.Response)

	// catchers has the processes that can wait for it, as far as this node knows.
	catchers []string
	// receipt is that of the last answer, or nil.
	receipt *record.Receipt
}

func (f *frontend) publish(m *catalog.Map, cmd *record.Command, deadline time.Duration, done func(*api.Response)) {
	op := cmd.Request.GetPublish()
	p := &publication{frontend: f, command: cmd, kind: wire.Call_WRITE, deadline: deadline, done: done, catchers: m.Catchers(op.Name)}
	cmd.Slot = keys.SlotOf(m.Salt, cmp.Or(op.CorrelationKey, cmd.Request.RequestId))
	cmd.AwaitsHorizon = len(p.catchers) > 0
	answered := p.answered
	// The shard decides what a message starts. This node's cache of the catalog only decides how it is admitted.
	cmd.Definitions = m.StartedBy(op.Name)
	if len(cmd.Definitions) > 0 {
		p.kind = wire.Call_START
		answered = f.unlessCaught(m, cmd, deadline, answered)
		if refusal := f.shed(m, cmd); refusal != nil {
			answered(refusal)
			return
		}
	}
	p.send(cmd, p.kind, answered)
}

// send makes one attempt. The first shard may refer a message without a correlation key to a second; see shard/message_keyless.go.
func (p *publication) send(cmd *record.Command, kind wire.Call_Kind, done func(*api.Response)) {
	f := p.frontend
	f.calls.sendForReceipt(router.Slot(cmd.Slot), kind, marshal(cmd), p.deadline, func(response *api.Response, receipt *record.Receipt) {
		if receipt.GetReferred() {
			p.send(shard.Referred(cmd, f.catalog.Map().Salt), wire.Call_WRITE, done)
			return
		}
		p.receipt = receipt
		done(response)
	})
}

// answered takes the mailbox's first answer. That is final unless a wait of which it has not heard could change it.
func (p *publication) answered(first *api.Response) {
	isStored := first.Code == api.Code_OK
	hasNoReceiver := first.Code == api.Code_NOT_FOUND && p.command.Request.GetPublish().NeedsReceiver
	if !isStored && !hasNoReceiver || !p.needsHorizon() {
		p.done(first)
		return
	}
	op := p.command.Request.GetPublish()
	p.frontend.horizons.await(shard.MailboxHash(op.Name, op.CorrelationKey), weigh(p.command.SizeVT()), p.deadline, func(_ int64, ok bool) {
		p.command.AfterHorizon = true
		switch {
		case ok && isStored:
			p.send(p.command, wire.Call_WRITE, p.repeated)
		case ok:
			p.send(p.command, p.kind, p.done)
		case isStored:
			p.done(unheardWait())
		default:
			p.done(api.RefuseForNow(api.Code_UNAVAILABLE, "an instance may be waiting for this message on a shard that does not answer"))
		}
	})
}

func (p *publication) needsHorizon() bool {
	mayYetTake := func(processID string) bool { return !slices.Contains(p.receipt.GetTakers(), processID) }
	return p.receipt.GetNeedsHorizon() || slices.ContainsFunc(p.catchers, mayYetTake)
}

// repeated takes the second answer about a message that is stored, and so cannot be refused unless it has been withdrawn.
func (p *publication) repeated(response *api.Response) {
	if response.Code != api.Code_OK && response.Code != api.Code_NOT_FOUND {
		response = unheardWait()
	}
	p.done(response)
}

func unheardWait() *api.Response {
	return api.Failure(api.Code_UNKNOWN,
		"the message is stored, but an instance may be waiting for it on a shard that has not answered in time: repeat it with the same request id")
}

// getMessage reads a message's status.
func (f *frontend) getMessage(req *api.Request, done func(*api.Response)) {
	f.read(req, func(response *api.Response) {
		if !response.GetMessage().GetOverdue() {
			done(response)
			return
		}
		f.expire(response.GetMessage(), func(later *api.Response) {
			if later.GetMessage() != nil {
				response = later
			}
			done(response)
		})
	})
}

// expire has an overdue message marked as expired, if no shard has a claim to it. done gets its new status, or nil if some shard does not answer.
func (f *frontend) expire(status *api.MessageStatus, done func(*api.Response)) {
	f.horizons.await(shard.MailboxHash(status.Name, status.CorrelationKey), weigh(status.SizeVT()), f.runtime.Now()+expiryTimeout, func(horizon int64, ok bool) {
		if !ok {
			done(nil)
			return
		}
		f.calls.readLoad.Add(1)
		f.router.Send(&router.Request{
			To: router.Slot(keys.Slot(status.Key)), Body: marshal(&record.Command{Expiry: &record.Expiry{Message: status.Key, Horizon: horizon}}),
			Deadline: f.runtime.Now() + expiryTimeout,
			Done: func(reply *wire.Reply) {
				f.calls.readLoad.Add(-1)
				done(reply.GetResponse())
			},
		})
	})
}
