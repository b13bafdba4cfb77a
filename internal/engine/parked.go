package engine

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// A parked write waits on the control loop for news of the catalog. It counts
// towards the node's load, and lets go of its request as soon as it is over.
type parked struct {
	engine   *Engine
	req      *api.Request
	deadline time.Duration
	weight   int64
	done     func(*api.Response)
}

// park has a write wait for the catalog's copy to be trusted, and, if it needs a
// process that the copy lacks, for the catalog's word. Only that can say that a
// process does not exist.
func (e *Engine) park(req *api.Request, deadline time.Duration, done func(*api.Response)) {
	p := &parked{engine: e, req: req, deadline: deadline, weight: weigh(req.SizeVT()), done: done}
	if e.load.Add(p.weight) > maxLoadForStarts {
		p.refuse(tooManyRequests(true))
		return
	}
	e.loop.After(deadline-e.Runtime.Now(), p.giveUp)
	e.loop.Post(p.proceed)
}

func (p *parked) proceed() {
	switch e := p.engine; {
	case p.req == nil:
	case !e.settled.Load():
		e.unsettled = append(e.unsettled, p)
	case p.placeable(false):
		p.write(false)
	default:
		e.gossip.Refresh(p.refreshed)
	}
}

func (p *parked) write(fresh bool) {
	req, done := p.end()
	p.engine.write(req, fresh, p.deadline, done)
}

func (p *parked) placeable(fresh bool) bool {
	want := wanted(p.req)
	return want == nil || bind(new(record.Command), p.engine.catalog.Map(), want, fresh)
}

// bind gives a command its definition, if it can. A deleted one will do once the
// copy is known to be fresh, since the shard still owes a repeat its first answer.
func bind(cmd *record.Command, m *catalog.Map, want *api.Start, fresh bool) bool {
	d := definitionFor(m, want)
	if d == nil {
		return false
	}
	cmd.Definitions = []uint64{d.Definition.Key}
	cmd.Deleted = m.Deleted(d.Definition.Key)
	return fresh || !cmd.Deleted
}

func (p *parked) refreshed(ok bool) {
	switch {
	case p.req == nil:
	case p.placeable(ok):
		p.write(ok)
	case ok:
		p.refuse(api.Failure(api.Code_NOT_FOUND, "%s is not deployed: deploy it first, or check the spelling", describeProcess(wanted(p.req))))
	default:
		p.giveUp()
	}
}

func (p *parked) giveUp() {
	switch e := p.engine; {
	case p.req == nil:
	case e.settled.Load():
		p.refuse(api.RefuseForNow(api.Code_UNAVAILABLE, "this node does not have %s and cannot reach the catalog", describeProcess(wanted(p.req))))
	default:
		p.refuse(api.RefuseForNow(api.Code_UNAVAILABLE, "this node has just started and has not heard what is deployed"))
		// Requests end in about the order they came.
		ended := slices.IndexFunc(e.unsettled, func(other *parked) bool { return other.req != nil })
		if ended < 0 {
			ended = len(e.unsettled)
		}
		e.unsettled = e.unsettled[ended:]
	}
}

func (p *parked) refuse(refusal *api.Response) {
	_, done := p.end()
	done(refusal)
}

func (p *parked) end() (*api.Request, func(*api.Response)) {
	req := p.req
	done := p.done
	p.req = nil
	p.done = nil
	p.engine.load.Add(-p.weight)
	return req, done
}
