package engine

import (
	"cmp"
	"context"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/transport/router"
)

// The most that a node holds for its clients, in units of a small request. Starts
// get only a part of it, so that live instances can go on when that is full.
const maxLoad, maxLoadForStarts = 100_000, 40_000

const retryBusyAfter = 100 * time.Millisecond

type requests struct {
	// A request without an id gets this prefix and the next number.
	idPrefix string
	lastID   atomic.Uint64
	load     atomic.Int64
	// installing has the calls that wait for a shard to log a model.
	installing map[installation][]*call
	shedder    shedder
	lookUps    lookUpBudgets
	detours
}

func (r *requests) init(random *rand.Rand) {
	r.idPrefix = "~" + strconv.FormatUint(random.Uint64(), 36) + "-"
	r.installing = map[installation][]*call{}
	r.shedder.shards = map[uint64]*shedding{}
}

// A call is a client's request on its way to a shard.
type call struct {
	router.Request
	engine *Engine
	weight int64
	// receipt is what a mail was answered with.
	receipt *record.Receipt
	done    func(*api.Response)
}

// Submit implements api.Backend. What it can, it does on the caller's goroutine.
func (e *Engine) Submit(ctx context.Context, req *api.Request, done func(*api.Response)) {
	if !e.member.Load() {
		done(refuseForNow(req.Role() != api.RoleRead, api.Code_UNAVAILABLE, "this node has not joined a cluster yet (try another, or check its --join and --expect)"))
		return
	}
	m := e.catalog.Map()
	deadline := e.Runtime.Now() + router.Timeout
	switch op := req.Op.(type) {
	case *api.Request_ActivateJobs:
		e.loop.Post(func() { e.dispatcher.Activate(ctx, op.ActivateJobs, done) })
	case *api.Request_EvaluateDecision:
		e.evaluateDecision(op.EvaluateDecision, done)
	case *api.Request_GetResource:
		e.getResource(op.GetResource, done)
	case *api.Request_GetBackup:
		e.loop.Post(func() { e.inquire(op.GetBackup.Id, done) })
	case *api.Request_GetCluster:
		e.loop.Post(func() { e.survey(done) })
	case *api.Request_ListInstances:
		if id := op.ListInstances.Shard; m.HoldsCatalog(id) || m.Placement(id) == nil {
			done(noSuchShard(id))
		} else {
			e.send(router.Shard(id), wire.Call_READ, marshal(req), deadline, done)
		}
	case *api.Request_Search:
		e.search(op.Search, done)
	case *api.Request_Count:
		e.count(req, done)
	case *api.Request_GetDefinition:
		e.getDefinition(op.GetDefinition.DefinitionKey, done)
	case *api.Request_ReadFeed:
		e.send(router.Slot(op.ReadFeed.Cursor.Progress.FirstSlot), wire.Call_READ, marshal(req), deadline, done)
	case *api.Request_Drain:
		e.send(router.Catalog, wire.Call_WRITE, marshal(&record.CatalogCommand{Drain: op.Drain}), deadline, done)
	case *api.Request_GetInstance:
		e.getInstance(ctx, op.GetInstance, done)
	case *api.Request_GetView, *api.Request_GetUserTask, *api.Request_GetJournal, *api.Request_GetMessage, *api.Request_GetSignal:
		e.read(req, done)
	default:
		if req.RequestId == "" || forgetRequestIDs {
			req.RequestId = e.idPrefix + strconv.FormatUint(e.lastID.Add(1), 36)
		}
		if req.GetStart().GetAwait() != nil {
			done = e.thenAwait(ctx, req.GetStart().Await, done)
		}
		e.write(req, false, deadline, done)
	}
}

func (e *Engine) read(req *api.Request, done func(*api.Response)) {
	key, _ := req.Target()
	e.send(router.Slot(keys.Slot(key)), wire.Call_READ, marshal(req), e.Runtime.Now()+router.Timeout, done)
}

// write takes a request to its group. fresh says that the catalog was asked after the request came.
func (e *Engine) write(req *api.Request, fresh bool, deadline time.Duration, done func(*api.Response)) {
	m := e.catalog.Map()
	kind := wire.Call_WRITE
	cmd := &record.Command{Request: &api.Request{RequestId: req.RequestId, Op: req.Op}, Fingerprint: fingerprint(req), BarrierPaths: m.BarrierPaths()}
	switch op := req.Op.(type) {
	case *api.Request_Deploy:
		e.deploy(cmd, op.Deploy, deadline, done)
		return
	case *api.Request_BeginBackup:
		e.beginBackup(cmd, deadline, done)
		return
	case *api.Request_DeleteResource:
		e.changeResources(cmd, &record.CatalogCommand{Delete: op.DeleteResource.ResourceKey}, deadline, func(response *api.Response) {
			response.Key = op.DeleteResource.ResourceKey
			done(response)
		})
		return
	case *api.Request_Start:
		if !bind(cmd, m, op.Start, fresh) || !e.settled.Load() {
			e.park(req, deadline, done)
			return
		}
		kind = wire.Call_START
		cmd.Slot = keys.SlotOf(m.Salt, cmp.Or(op.Start.BusinessId, req.RequestId))
		done = e.unlessRepeat(m, req, cmd, deadline, done)
	case *api.Request_Migrate:
		if !bind(cmd, m, wanted(req), fresh) {
			e.park(req, deadline, done)
			return
		}
		cmd.Slot = keys.Slot(op.Migrate.InstanceKey)
	case *api.Request_Publish:
		// The shard decides what a message starts. This node's copy of the catalog only decides how it is admitted.
		cmd.Slot = keys.SlotOf(m.Salt, cmp.Or(op.Publish.CorrelationKey, req.RequestId))
		if op.Publish.CorrelationKey == "" && len(m.StartedBy(op.Publish.Name)) > 0 && !m.Caught(op.Publish.Name) {
			kind = wire.Call_START // No live instance gets it.
		}
	case *api.Request_Broadcast:
		cmd.Slot = keys.SlotOf(m.Salt, op.Broadcast.Name)
		e.broadcast(cmd, op.Broadcast, deadline, done)
		return
	default:
		key, _ := req.Target()
		cmd.Slot = keys.Slot(key)
	}
	owner := m.Owner(cmd.Slot).Id
	if kind == wire.Call_START {
		if reason := e.shedder.refusal(owner, e.Runtime.Now()); reason != "" {
			done(overloaded(true, groupName(m, owner), reason))
			return
		}
	}
	if op := req.GetPublish(); op != nil && op.CorrelationKey == "" {
		e.publishKeyless(cmd, kind, deadline, done)
	} else {
		e.send(router.Slot(cmd.Slot), kind, marshal(cmd), deadline, done)
	}
}

// publishKeyless follows a referral; see shard/keyless.go.
func (e *Engine) publishKeyless(cmd *record.Command, kind wire.Call_Kind, deadline time.Duration, done func(*api.Response)) {
	e.ask(router.Slot(cmd.Slot), kind, marshal(cmd), deadline, func(response *api.Response, receipt *record.Receipt) {
		if !receipt.GetReferred() {
			done(response)
			return
		}
		next := shard.Referred(cmd, e.catalog.Map().Salt)
		e.send(router.Slot(next.Slot), wire.Call_WRITE, marshal(next), deadline, done)
	})
}

func (e *Engine) send(to router.Address, kind wire.Call_Kind, body []byte, deadline time.Duration, done func(*api.Response)) {
	e.begin(&call{done: done}, to, kind, body, deadline)
}

// ask is send for a command that may be answered with a receipt.
func (e *Engine) ask(to router.Address, kind wire.Call_Kind, body []byte, deadline time.Duration, done func(*api.Response, *record.Receipt)) {
	c := new(call)
	c.done = func(response *api.Response) { done(response, c.receipt) }
	e.begin(c, to, kind, body, deadline)
}

func (e *Engine) begin(c *call, to router.Address, kind wire.Call_Kind, body []byte, deadline time.Duration) {
	c.engine = e
	c.weight = weigh(len(body))
	c.Request = router.Request{To: to, Kind: kind, Body: body, Deadline: deadline, Done: c.replied}
	if load := e.load.Add(c.weight); load > maxLoad || kind == wire.Call_START && load > maxLoadForStarts {
		c.finish(tooManyRequests(c.isWrite()))
		return
	}
	e.loop.Post(c.attempt)
}

func weigh(bytes int) int64 { return 1 + int64(bytes)/1024 }

// refuseForNow builds a refusal that the client may try again.
func refuseForNow(isWrite bool, code api.Code, format string, args ...any) *api.Response {
	if isWrite {
		return api.RefuseForNow(code, format, args...)
	}
	return api.Failure(code, format+"; try again later", args...)
}

func tooManyRequests(isWrite bool) *api.Response {
	return refuseForNow(isWrite, api.Code_RESOURCE_EXHAUSTED, "this node has too many requests under way")
}

func (c *call) isWrite() bool { return c.Kind == wire.Call_WRITE || c.Kind == wire.Call_START }

func (c *call) attempt() { c.engine.router.Send(&c.Request) }

func (c *call) finish(response *api.Response) {
	c.engine.load.Add(-c.weight)
	c.done(response)
}

// replied turns the router's outcome into one of the contract's three.
func (c *call) replied(reply *wire.Reply) {
	response := reply.GetResponse()
	c.receipt = reply.GetReceipt()
	switch {
	case reply.GetStatus() == wire.Reply_NEEDS_MODEL:
		c.engine.install(c, reply.Model)
		return
	case reply.GetStatus() == wire.Reply_MOVED:
		response = noSuchShard(c.Group())
	case reply.GetStatus() == wire.Reply_OVERLOADED && c.worthWaiting():
		c.engine.loop.After(retryBusyAfter, c.attempt)
		return
	case reply.GetStatus() == wire.Reply_OVERLOADED:
		if c.Kind == wire.Call_START {
			c.engine.shedder.refused(c.Group(), reply.Reason, c.engine.Runtime.Now())
		}
		response = overloaded(c.isWrite(), c.groupName(), reply.Reason)
	case response == nil && c.Kind == wire.Call_READ:
		response = api.Failure(api.Code_UNAVAILABLE, "%s had no answer in time: it has no leader, or has not reached the version asked for; try again", c.groupName())
	case response == nil:
		response = api.RefuseForNow(api.Code_UNAVAILABLE, "%s has no leader that this node can reach", c.groupName())
	}
	if c.InDoubt && c.Kind != wire.Call_READ {
		response = api.Failure(api.Code_UNKNOWN, "%s did not confirm this in time, and it may still take effect: repeat it with the same request id", c.groupName())
	}
	c.finish(response)
}

// worthWaiting reports whether a call that a shard has no room for is tried again, since
// it may soon have room or a fitter leader. A start is, once it can no longer be refused.
func (c *call) worthWaiting() bool {
	return c.InDoubt && c.Kind == wire.Call_START || c.Kind == wire.Call_WRITE && c.engine.Runtime.Now()+retryBusyAfter < c.Deadline
}

func overloaded(isWrite bool, group, reason string) *api.Response {
	return refuseForNow(isWrite, api.Code_RESOURCE_EXHAUSTED, "%s refuses this because %s", group, reason)
}

func noSuchShard(id uint64) *api.Response {
	return api.Failure(api.Code_NOT_FOUND, "there is no shard %d, or it has been split or moved: /api/v1/cluster lists them", id)
}

func (c *call) groupName() string { return groupName(c.engine.catalog.Map(), c.Group()) }

func groupName(m *catalog.Map, group uint64) string {
	if m.HoldsCatalog(group) {
		return "the catalog"
	}
	return "shard " + strconv.FormatUint(group, 10)
}
