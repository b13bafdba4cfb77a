package frontend

import (
	"strings"
	"sync"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/router"
)

// Under overload a start is refused before it is logged, and so before its shard has looked at its
// request id. But it may repeat a start that is stored, and then its caller is owed the first answer.
//
// So before a node passes such a refusal on, it asks the shard's leader for the first answer. That
// is a read of one or two rows, and logs nothing. It still takes a trip through two busy nodes, so
// each node has a budget of look-ups. When that is spent, or the leader does not answer promptly,
// the refusal goes out as it is, and says that an earlier attempt was not looked for.
//
// A message whose name starts a process is looked up in the same way, if instances can also wait for it. It is
// let through if it would start nothing, because messages for live instances must go on.
//
// A flood comes mostly from clients that know their starts to be new, and say so. Those have a small
// budget of their own, so that they cannot use up that of the clients which may be in doubt.
const (
	// These are the budgets, in look-ups a second. One second's worth can be spent at once.
	lookUpsPerSecond, lookUpsOfNewPerSecond = 1000, 10
	// lookUpTimeout is the longest that a look-up delays a refusal.
	lookUpTimeout = 500 * time.Millisecond
)

// lookUpBudgets are safe on any goroutine.
type lookUpBudgets struct{ possibleRepeats, probablyNew rateLimit }

func (b *lookUpBudgets) allow(probablyNew bool, now time.Duration) bool {
	if probablyNew {
		return b.probablyNew.allow(lookUpsOfNewPerSecond, now)
	}
	return b.possibleRepeats.allow(lookUpsPerSecond, now)
}

// A rateLimit is a token bucket that holds one second's worth. It is full at first.
type rateLimit struct {
	mu sync.Mutex
	// fullAt is when the bucket will be full again.
	fullAt time.Duration
}

func (l *rateLimit) allow(perSecond int, now time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	fullAt := max(l.fullAt, now) + time.Second/time.Duration(perSecond)
	if fullAt > now+time.Second {
		return false
	}
	l.fullAt = fullAt
	return true
}

// A possibleRepeat is a start with its client's own request id, or a message that may start nothing, on its way to be admitted.
type possibleRepeat struct {
	frontend *Frontend
	done     func(*api.Response)

	command     []byte
	deadline    time.Duration
	probablyNew bool
	processID   string
}

// unlessRepeat wraps the callback of a start, so that a refusal for overload gives way to the first answer.
func (f *Frontend) unlessRepeat(req *api.Request, processID string, body []byte, deadline time.Duration, done func(*api.Response)) func(*api.Response) {
	if strings.HasPrefix(req.RequestId, f.IDPrefix) {
		return done // This node has just made the id up.
	}
	return (&possibleRepeat{frontend: f, done: done, probablyNew: req.ProbablyNew, command: body, deadline: deadline, processID: processID}).answered
}

// unlessCaught wraps the callback of a message whose name starts a process, so that it is not refused for overload if it is for a live instance.
func (f *Frontend) unlessCaught(m *catalog.Map, op *api.Publish, body []byte, deadline time.Duration, done func(*api.Response)) func(*api.Response) {
	if op.CorrelationKey == "" || !m.Caught(op.Name) {
		return done
	}
	return (&possibleRepeat{frontend: f, done: done, command: body, deadline: deadline}).answered
}

// lookUpOf returns the look-up of a command's first answer. It leaves out the variables.
func lookUpOf(command []byte, processID string, deadline time.Duration) *router.Request {
	cmd := decodeOwn(command)
	question := &api.Request{RequestId: cmd.Request.RequestId}
	if op := cmd.Request.GetPublish(); op != nil {
		question.Op = &api.Request_Publish{Publish: &api.Publish{Name: op.Name, CorrelationKey: op.CorrelationKey, Starts: op.Starts}}
	} else {
		question.Op = &api.Request_Start{Start: &api.Start{ProcessId: processID, BusinessId: cmd.Request.GetStart().BusinessId}}
	}
	body := wire.Marshal(&record.Command{Slot: cmd.Slot, Fingerprint: cmd.Fingerprint, FormerFingerprint: cmd.FormerFingerprint, Request: question})
	return &router.Request{To: router.Slot(cmd.Slot), Kind: wire.Call_FIRST_ANSWER, Body: body, Deadline: deadline}
}

// answered runs on any goroutine.
func (p *possibleRepeat) answered(response *api.Response) {
	f := p.frontend
	if response.Code != api.Code_RESOURCE_EXHAUSTED || !f.lookUps.allow(p.probablyNew, f.Runtime.Now()) {
		p.done(response)
		return
	}
	lookUp := lookUpOf(p.command, p.processID, f.Runtime.Now()+lookUpTimeout)
	lookUp.OnAnswer = func(reply *wire.Reply) { p.lookedUp(lookUp.To, response, reply.Response) }
	lookUp.OnFailure = func(router.Failure) { p.done(response) }
	f.route(lookUp)
}

// lookedUp tells the client what was found.
func (p *possibleRepeat) lookedUp(to router.Address, refusal, found *api.Response) {
	switch {
	case found.Code == api.Code_NOT_FOUND:
		p.done(api.NoEarlierAttempt(refusal))
	case found.Code == api.Code_UNKNOWN:
		// The message starts nothing, or the start is stored and its answer waits for its signal waits to open.
		// Either way the command is like any other write to a live instance.
		p.frontend.send(to, wire.Call_WRITE, p.command, p.deadline, p.done)
	default:
		p.done(found)
	}
}

// resolveInDoubt follows the refusal of a start of which an earlier attempt may be stored. If such starts were exempt from
// admission, a shard would take on the more the later it answers, and the more often its lead moves.
//
// A look-up that finds nothing makes the refusal final, as a reply of DONE would. Each earlier attempt had ended, or named a
// term that was over. The look-up is a linearizable read that begins later, so it sees each of them that will ever be committed.
func (c *call) resolveInDoubt(refusal api.Refusal) {
	lookUp := lookUpOf(c.Body, c.processID, c.Deadline)
	lookUp.OnFailure = func(router.Failure) { c.queueForRetry(refusal) }
	lookUp.OnAnswer = func(reply *wire.Reply) {
		if reply.Response.Code == api.Code_NOT_FOUND {
			c.finish(c.refused(refusal))
		} else {
			c.StaysStart = false
			c.attempt()
		}
	}
	c.caller.lane.Router.Send(lookUp)
}
