package engine

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/cluster/dispatch"
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/router"
)

// The frontend takes a client's request to the group that must answer it. Any node accepts any request.
//
// A write goes through these steps:
//
//  1. submit gives it a request id if it has none, so that the router can safely repeat it.
//  2. write wraps it in a command and chooses a slot. A request that names a key goes to that key's
//     slot. A start hashes its business id, a message its correlation key, and a signal its name.
//     Where there is none of those, the request id is hashed, so a repeat meets the same shard.
//  3. The caller hands it to the router, which finds the leader of the shard that owns the slot.
//  4. The leader logs the command, and package shardhost replies once it has been applied.
//
// Its methods are safe on any goroutine.
type frontend struct {
	*core
	calls      *caller
	parking    *parking
	dispatcher *dispatch.Dispatcher
	surveyor   *surveyor
	backups    *backups
	localReads *localReads
	host       *replica.Host
	logger     *slog.Logger

	// A request without an id gets this prefix and the next number.
	idPrefix string
	lastID   atomic.Uint64
	lookUps  lookUpBudgets

	awaits, queuedPolls load
}

// submit answers any request, which has waited in this node for some time already. It calls done once, on any goroutine.
func (f *frontend) submit(ctx context.Context, req *api.Request, held time.Duration, done func(*api.Response)) {
	m := f.catalog.Map()
	deadline := f.runtime.Now() + router.Timeout - held
	done = f.logIfUnrecorded(req, done)
	if held > 0 && req.Role() == api.RoleRead && !req.Awaits() {
		done = f.giveUpReadAt(deadline, done)
	}
	switch {
	case req.GetStart().GetAwait() != nil:
		done = f.awaits.admitUntilDone(req, maxAwaitLoad, done)
	case req.Awaits():
		done = f.awaits.admitUntilDone(req, maxAwaitLoadForReads, done)
	case req.GetGetBackup() != nil, req.GetGetCluster() != nil:
		done = f.calls.gatherings.admitUntilDone(req, maxGatherLoad, done)
	}
	if done == nil {
		return
	}
	switch op := req.Op.(type) {
	case *api.Request_ActivateJobs:
		f.poll(ctx, op.ActivateJobs, done)
	case *api.Request_EvaluateDecision:
		f.evaluateDecision(op.EvaluateDecision, done)
	case *api.Request_EvaluateExpression:
		f.evaluateExpression(op.EvaluateExpression, done)
	case *api.Request_GetResource:
		f.getResource(op.GetResource, done)
	case *api.Request_GetBackup:
		f.loop.Post(func() { f.backups.status(op.GetBackup.Id, done) })
	case *api.Request_GetCluster:
		f.loop.Post(func() { f.surveyor.survey(done) })
	case *api.Request_ListInstances:
		if id := op.ListInstances.Shard; m.HoldsCatalog(id) || m.Placement(id) == nil {
			done(noSuchShard(id))
		} else {
			f.calls.send(router.Shard(id), wire.Call_READ, marshal(req), deadline, done)
		}
	case *api.Request_Search:
		f.search(op.Search, done)
	case *api.Request_Count:
		f.count(req, done)
	case *api.Request_GetBatches:
		batchCoordinator{f.calls}.get(op.GetBatches.BatchKey, done)
	case *api.Request_GetDefinition:
		f.getDefinition(op.GetDefinition, done)
	case *api.Request_ProposeMigration:
		f.proposeMigration(op.ProposeMigration, done)
	case *api.Request_GetAuditLog:
		f.getAuditLog(op.GetAuditLog, done)
	case *api.Request_ReadFeed:
		f.readFeed(req, deadline, done)
	case *api.Request_Drain:
		f.calls.send(router.Catalog, wire.Call_WRITE, marshal(&record.CatalogCommand{Drain: op.Drain}), deadline, done)
	case *api.Request_GetInstance:
		f.getInstance(ctx, op.GetInstance, done)
	case *api.Request_GetView, *api.Request_GetUserTask, *api.Request_GetJournal, *api.Request_GetMessage, *api.Request_GetSignal:
		f.read(req, done)
	default:
		madeUp := req.RequestId == "" || forgetRequestIDs
		if madeUp {
			req.RequestId = f.makeUpID()
		}
		if steer := req.GetSteerBatch(); steer != nil {
			batchCoordinator{f.calls}.steer(ctx, req.RequestId, steer, deadline, done)
			return
		}
		if req.GetStart().GetAwait() != nil {
			done = f.thenAwait(ctx, req.GetStart().Await, done)
		}
		if madeUp && isPlacedByID(req) {
			done = f.orElsewhere(req, deadline, done)
		}
		f.write(req, false, deadline, done)
	}
}

// giveUpReadAt wraps the callback of a read, whose own time limits take no account of how long it was held.
func (f *frontend) giveUpReadAt(deadline time.Duration, done func(*api.Response)) func(*api.Response) {
	var answered atomic.Bool
	answer := func(response *api.Response) {
		if !answered.Swap(true) {
			done(response)
		}
	}
	f.loop.Post(func() {
		f.loop.After(max(0, deadline-f.runtime.Now()), func() {
			answer(refuseForNow(false, api.Code_UNAVAILABLE, "this node has only just started, and has had no answer in time"))
		})
	})
	return answer
}

// poll hands a request for jobs to the dispatcher.
func (f *frontend) poll(ctx context.Context, op *api.ActivateJobs, done func(*api.Response)) {
	if !f.queuedPolls.admit(1, maxQueuedPolls) {
		done(tooManyRequests(true))
		return
	}
	f.loop.Post(func() {
		f.queuedPolls.release(1)
		f.dispatcher.Activate(ctx, op, done)
	})
}

// read takes a query to the shard of the key that it names.
func (f *frontend) read(req *api.Request, done func(*api.Response)) {
	key, _ := req.Target()
	f.calls.send(router.Slot(keys.Slot(key)), wire.Call_READ, marshal(req), f.runtime.Now()+router.Timeout, done)
}

// readFeed ties the feed's cursors to this cluster. One that is restored from it counts its commits differently.
func (f *frontend) readFeed(req *api.Request, deadline time.Duration, done func(*api.Response)) {
	m := f.catalog.Map()
	cursor := req.GetReadFeed().Cursor
	if cursor.Cluster != 0 && cursor.Cluster != m.Cluster {
		done(api.Failure(api.Code_INVALID_ARGUMENT, "the cursor is from cluster %016x, and this is cluster %s, as after a restore: "+
			"read the feed from its beginning, and export it into another database", cursor.Cluster, clusterName(m)))
		return
	}
	f.calls.send(router.Slot(cursor.Progress.FirstSlot), wire.Call_READ, marshal(req), deadline, func(response *api.Response) {
		for _, given := range []*api.FeedCursor{response.GetFeed().GetNext(), response.GetFeed().GetRest()} {
			if given != nil {
				given.Cluster = m.Cluster
			}
		}
		done(response)
	})
}

// write takes a write to its group. fresh says that the node's cache of the catalog was refreshed after
// the request came.
func (f *frontend) write(req *api.Request, fresh bool, deadline time.Duration, done func(*api.Response)) {
	m := f.catalog.Map()
	kind := wire.Call_WRITE
	cmd := &record.Command{Request: &api.Request{RequestId: req.RequestId, Op: req.Op}, Fingerprint: fingerprint(req), Actor: req.Actor}
	switch op := req.Op.(type) {
	case *api.Request_Deploy:
		f.deploy(cmd, op.Deploy, deadline, done)
		return
	case *api.Request_BeginBackup:
		f.beginBackup(cmd, deadline, done)
		return
	case *api.Request_DeleteResource:
		f.changeResources(cmd, &record.CatalogCommand{Delete: op.DeleteResource.ResourceKey}, deadline, func(response *api.Response) {
			response.Key = op.DeleteResource.ResourceKey
			done(response)
		})
		return
	case *api.Request_SuspendProcess:
		f.suspendProcess(cmd, op.SuspendProcess, deadline, done)
		return
	case *api.Request_IndexVariable:
		f.changeResources(cmd, &record.CatalogCommand{Index: op.IndexVariable}, deadline, done)
		return
	case *api.Request_Start:
		if !bindDefinition(cmd, m, op.Start, fresh) || !f.settled.Load() {
			f.parking.park(req, deadline, done)
			return
		}
		kind = wire.Call_START
		cmd.Slot = keys.SlotOf(m.Salt, cmp.Or(op.Start.BusinessId, req.RequestId))
		done = f.unlessRepeat(m, req, cmd, deadline, done)
	case *api.Request_EvaluateConditions:
		cmd.Definitions = m.StartedByConditions()
		if want := wantedDefinition(req); want != nil && !bindDefinition(cmd, m, want, fresh) || !f.settled.Load() {
			f.parking.park(req, deadline, done)
			return
		}
		// Even without a definition it goes to its shard, which may owe it a first answer.
		if len(cmd.Definitions) > 0 {
			kind = wire.Call_START
		}
		cmd.Slot = keys.SlotOf(m.Salt, req.RequestId)
	case *api.Request_Migrate:
		if !bindDefinition(cmd, m, wantedDefinition(req), fresh) {
			f.parking.park(req, deadline, done)
			return
		}
		cmd.Slot = keys.Slot(op.Migrate.InstanceKey)
	case *api.Request_CreateBatch:
		if want := wantedDefinition(req); want != nil && !bindDefinition(cmd, m, want, fresh) {
			f.parking.park(req, deadline, done)
		} else {
			batchCoordinator{f.calls}.create(cmd, deadline, done)
		}
		return
	case *api.Request_Publish:
		f.publish(m, cmd, deadline, done)
		return
	case *api.Request_Broadcast:
		cmd.Slot = keys.SlotOf(m.Salt, op.Broadcast.Name)
		// The shard decides what a signal starts. This node's cache of the catalog only decides how it is admitted.
		cmd.Definitions = m.StartedBySignal(op.Broadcast.Name)
		if len(cmd.Definitions) > 0 {
			kind = wire.Call_START
		}
		f.calls.send(router.Slot(cmd.Slot), kind, marshal(cmd), deadline, done)
		return
	default:
		key, _ := req.Target()
		cmd.Slot = keys.Slot(key)
	}
	if kind == wire.Call_START {
		if refusal := f.shed(m, cmd); refusal != nil {
			done(refusal)
			return
		}
	}
	f.calls.send(router.Slot(cmd.Slot), kind, marshal(cmd), deadline, done)
}

// shed returns the refusal of a start that its shard would most likely refuse, or else nil.
func (f *frontend) shed(m *catalog.Map, cmd *record.Command) *api.Response {
	owner := m.Owner(cmd.Slot).Id
	if reason := f.calls.shedder.Judge(owner, cmd.Definitions[0], f.runtime.Now()); reason != "" {
		return overloaded(true, groupName(m, owner), string(reason))
	}
	return nil
}
