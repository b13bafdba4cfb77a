package frontend

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// The parking holds the starts and migrations that the node's cache of the catalog cannot serve yet.
//
// A write normally takes its process definition from the cache, so that it needs no call to the
// catalog. There are two exceptions. A node that has just started may have missed a deployment, so
// its starts wait until the cache is settled. And only the catalog can say that a process does not
// exist, so a write whose process is not in the cache waits for a refresh.
type parking struct {
	*core
	// load is the caller's, which parked writes count towards.
	load  *atomic.Int64
	write func(ctx context.Context, req *api.Request, fresh bool, deadline time.Duration, done func(*api.Response))
	// unsettled has the writes that wait for the cache to settle, oldest first.
	unsettled []*parked
}

// A parked write is one that waits. req is nil once it has gone on or been refused, which also frees the
// request's memory before the timer for its deadline runs.
type parked struct {
	parking  *parking
	ctx      context.Context
	req      *api.Request
	deadline time.Duration
	weight   int64
	done     func(*api.Response)
}

// park holds a write until it can go on or must be refused. It is safe on any goroutine.
func (k *parking) park(ctx context.Context, req *api.Request, deadline time.Duration, done func(*api.Response)) {
	req.Keep()
	p := &parked{parking: k, ctx: ctx, req: req, deadline: deadline, weight: weigh(req.SizeVT()), done: done}
	if k.load.Add(p.weight) > maxLoadForStarts {
		p.refuse(tooManyRequests(true))
		return
	}
	k.Loop.After(deadline-k.Runtime.Now(), p.giveUp)
	k.Loop.Post(p.proceed)
}

// resume lets the waiting writes go on. It is called once, when the cache has settled.
func (k *parking) resume() {
	for _, p := range k.unsettled {
		p.proceed()
	}
	k.unsettled = nil
}

func (p *parked) proceed() {
	switch k := p.parking; {
	case p.req == nil:
	case !k.settled.Load():
		k.unsettled = append(k.unsettled, p)
	case p.placeable(false):
		p.write(false)
	default:
		k.Gossip.Refresh(p.refreshed)
	}
}

func (p *parked) write(fresh bool) {
	req, done := p.end()
	p.parking.write(p.ctx, req, fresh, p.deadline, done)
}

func (p *parked) placeable(fresh bool) bool {
	if publish := p.req.GetPublish(); publish != nil {
		return fresh || canStart(p.parking.Catalog.Map(), publish)
	}
	want := wantedDefinition(p.req)
	return want == nil || bindDefinition(new(record.Command), p.parking.Catalog.Map(), want, fresh)
}

// bindDefinition puts the wanted definition into a command, and reports whether the command can be sent. A deleted
// definition will do once the cache is fresh, since the shard still owes a repeated request its first
// answer.
func bindDefinition(cmd *record.Command, m *catalog.Map, want *api.Start, fresh bool) bool {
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
		p.refuse(api.Failure(api.Code_NOT_FOUND, "%s is not deployed: deploy it first, or check the spelling", describeProcess(wantedDefinition(p.req))))
	default:
		p.giveUp()
	}
}

func (p *parked) giveUp() {
	switch k := p.parking; {
	case p.req == nil:
	case k.settled.Load():
		p.refuse(api.RefuseForNow(api.Code_UNAVAILABLE, "this node does not have %s and cannot reach the catalog", describeProcess(wantedDefinition(p.req))))
	default:
		p.refuse(api.RefuseForNow(api.Code_UNAVAILABLE, "this node has just started and has not heard what is deployed"))
		// Requests end in about the order they came.
		ended := slices.IndexFunc(k.unsettled, func(other *parked) bool { return other.req != nil })
		if ended < 0 {
			ended = len(k.unsettled)
		}
		k.unsettled = k.unsettled[ended:]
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
	p.parking.load.Add(-p.weight)
	return req, done
}

// wantedDefinition returns the definition that a request names, in the form of a start. It is nil if the request
// needs none.
func wantedDefinition(req *api.Request) *api.Start {
	if migrate := req.GetMigrate(); migrate != nil {
		return &api.Start{DefinitionKey: migrate.DefinitionKey}
	}
	if target := cmp.Or(req.GetCreateBatch().GetDefinitionKey(), req.GetEvaluateConditions().GetDefinitionKey()); target != 0 {
		return &api.Start{DefinitionKey: target}
	}
	return req.GetStart()
}

// definitionFor finds the definition that a start names, which may be a deleted one.
func definitionFor(m *catalog.Map, op *api.Start) *catalog.Definition {
	if op.DefinitionKey != 0 {
		return m.Definition(op.DefinitionKey)
	}
	return m.Process(op.ProcessId, max(0, op.Version))
}

func describeProcess(op *api.Start) string {
	switch {
	case op == nil:
		return "a process that the message is to start"
	case op.DefinitionKey != 0:
		return fmt.Sprint("process definition ", op.DefinitionKey)
	case op.Version > 0:
		return fmt.Sprintf("version %d of process %q", op.Version, op.ProcessId)
	default:
		return "process " + strconv.Quote(op.ProcessId)
	}
}
