package frontend

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/router"
	"github.com/millrace-io/millrace/internal/view/search"
)

const (
	// maxBatchOrders bounds how often one operation is suspended and resumed.
	maxBatchOrders = 200
	// maxShownFailures bounds the failures in an answer.
	maxShownFailures = 100
	// createGrace lets a write that ends at the deadline give its own answer, which may be a certain refusal.
	createGrace = 200 * time.Millisecond
)

// A batchCoordinator answers the requests about batch operations. It keeps no state, because an operation
// exists only as its parts, one on each shard; see shard/batches/operation.go.
//
// Every write takes two steps. The coordinator first reads the parts and merges them. It then sends all
// shards the plan with every order that it has seen, and with its own. A shard takes what it lacks. The
// write is acknowledged once all shards have logged it. If only some have, the outcome is unknown, and a
// repeat or any later order brings the others up to date. An operation's key is a hash of its request id,
// so a repeat meets the first attempt.
type batchCoordinator struct{ *Frontend }

// idHash returns a valid key for a request id.
func idHash(requestID string) uint64 { return xxhash.Sum64String(requestID)>>1 | 1 }

func batchesResponse(all *api.Batches) *api.Response {
	return &api.Response{Result: &api.Response_Batches{Batches: all}}
}

// get answers a GetBatches request.
func (c batchCoordinator) get(op *api.GetBatches, done func(*api.Response)) {
	c.read(op.BatchKey, op.Scope, done, func(all *api.Batches) {
		if op.BatchKey != 0 && len(all.Batches) == 0 {
			done(noSuchBatch(false, op.BatchKey, all.Coverage))
		} else if op.BatchKey == 0 && op.Scope != nil {
			c.completeOlder(all, 0, done) // Any of them may be older than some shard has looked.
		} else {
			c.completeOlder(all, api.MaxListedBatches, done)
		}
	})
}

// completeOlder reads the operations of a list from some index on, one by one. They are listed because they have
// not ended, so the shards that have done their parts have left them out.
func (c batchCoordinator) completeOlder(all *api.Batches, from int, done func(*api.Response)) {
	for ; from < len(all.Batches) && len(all.Coverage.MissingShards) == 0; from++ {
		if all.Batches[from].State == api.Batch_CREATED {
			c.read(all.Batches[from].Key, nil, done, func(one *api.Batches) {
				copy(all.Batches[from:], one.Batches)
				all.Coverage.MissingShards = one.Coverage.MissingShards
				c.completeOlder(all, from+1, done)
			})
			return
		}
	}
	done(batchesResponse(all))
}

func noSuchBatch(isWrite bool, key uint64, coverage *api.Coverage) *api.Response {
	if len(coverage.MissingShards) > 0 {
		return RefuseForNow(isWrite, api.Code_UNAVAILABLE, "shards %v did not answer, and the others do not have batch operation %d", coverage.MissingShards, key)
	}
	return api.Failure(api.Code_NOT_FOUND, "there is no batch operation with key %d: it never existed, or is no longer kept", key)
}

// read gathers the parts of one operation, or of the newest and the unfinished ones, and merges them. It calls refused instead if it may not.
func (c batchCoordinator) read(key uint64, scope *api.Scope, refused func(*api.Response), done func(*api.Batches)) {
	all := &api.Batches{Coverage: new(api.Coverage)}
	parts := map[uint64][]*api.Batch{}
	var g *gathering
	g = &gathering{
		coverage: all.Coverage,
		absorb: func(response *api.Response, _ bool) *api.Coverage {
			for _, part := range response.GetBatches().Batches {
				parts[part.Key] = append(parts[part.Key], part)
			}
			return response.GetBatches().Coverage
		},
		done: func() {
			if g.refusal != nil {
				refused(g.refusal)
				return
			}
			for _, key := range slices.Sorted(maps.Keys(parts)) {
				all.Batches = append(all.Batches, mergeParts(parts[key], all.Coverage))
			}
			slices.SortStableFunc(all.Batches, func(a, b *api.Batch) int { return cmp.Compare(b.CreatedAt, a.CreatedAt) })
			newest := min(len(all.Batches), api.MaxListedBatches)
			unfinished := slices.DeleteFunc(all.Batches[newest:], func(b *api.Batch) bool {
				return !slices.ContainsFunc(parts[b.Key], func(part *api.Batch) bool { return !part.Ended() })
			})
			all.Batches = all.Batches[:newest+len(unfinished)]
			done(all)
		},
	}
	c.calls.gather(&api.Request{Op: &api.Request_GetBatches{GetBatches: &api.GetBatches{BatchKey: key, Scope: scope}}}, allSlots, g)
}

// mergeParts adds up the parts of an operation. It calls the operation suspended or ended only if every
// shard has answered, since one that is silent may still be at work.
func mergeParts(parts []*api.Batch, coverage *api.Coverage) *api.Batch {
	first := parts[0]
	whole := &api.Batch{Key: first.Key, Plan: first.Plan, Fingerprint: first.Fingerprint, Actor: first.Actor, CreatedAt: first.CreatedAt}
	states := map[api.Batch_State]bool{}
	endedAt := int64(0)
	for _, part := range parts {
		if whole.Plan.Redacted {
			whole.Plan = part.Plan
		}
		states[part.State] = true
		endedAt = max(endedAt, part.EndedAt)
		whole.CreatedAt = min(whole.CreatedAt, part.CreatedAt)
		whole.PredatesRestore = whole.PredatesRestore || part.PredatesRestore
		whole.Expected += part.Expected
		whole.Completed += part.Completed
		whole.Failed += part.Failed
		whole.Failures = append(whole.Failures, part.Failures...)
		whole.AddOrders(part.Orders)
	}
	// The sum of some shards would pass for the total, so there is none until each has begun.
	hasNotBegun := func(part *api.Batch) bool {
		return part.State != api.Batch_COMPLETED && part.Expected+part.Completed+part.Failed == 0
	}
	if slices.ContainsFunc(parts, hasNotBegun) || len(parts) < len(coverage.Position) || len(coverage.MissingShards) > 0 {
		whole.Expected = 0
	}
	slices.SortFunc(whole.Failures, func(a, b *api.BatchFailure) int { return cmp.Compare(a.InstanceKey, b.InstanceKey) })
	whole.Failures = whole.Failures[:min(len(whole.Failures), maxShownFailures)]
	switch {
	case len(parts) < len(coverage.Position):
		whole.State = api.Batch_CREATED
	case states[api.Batch_ACTIVE] || len(coverage.MissingShards) > 0:
		whole.State = api.Batch_ACTIVE
	case states[api.Batch_SUSPENDED]:
		whole.State = api.Batch_SUSPENDED
	case states[api.Batch_FAILED]:
		whole.State = api.Batch_FAILED
	case states[api.Batch_CANCELED]:
		whole.State = api.Batch_CANCELED
	default:
		whole.State = api.Batch_COMPLETED
	}
	if whole.Ended() {
		whole.EndedAt = endedAt
	}
	return whole
}

// create answers a CreateBatch request, which the frontend has put in a command. address is the one process that its client has named, or "".
func (c batchCoordinator) create(cmd *record.Command, address string, deadline time.Duration, done func(*api.Response)) {
	plan := cmd.Request.GetCreateBatch()
	if search.AsksWhereEndedInstancesWere(plan.Search()) {
		done(refuseWhereEndedInstancesWere())
		return
	}
	if len(c.calls.Catalog.Map().Tenants()) > 1 && !slices.ContainsFunc(plan.Conditions, (*api.Condition).IsScope) {
		plan.Conditions = append(plan.Conditions, api.ScopeOfTenants(api.AllTenants).Condition()) // This hides it from each single tenant.
	}
	if plan.ForInstance != 0 {
		address = strconv.FormatUint(plan.ForInstance, 10)
	}
	c.read(idHash(cmd.Request.RequestId), nil, done, func(unscoped *api.Batches) {
		// The reads between the later steps have time limits of their own. Only a request that has been admitted gets a timer.
		c.createUnlessKept(cmd, address, unscoped, deadline, c.giveUpAt(deadline+createGrace, partlyStored(), done))
	})
}

// createUnlessKept goes on from the first read of create.
func (c batchCoordinator) createUnlessKept(cmd *record.Command, address string, unscoped *api.Batches, deadline time.Duration, done func(*api.Response)) {
	plan := cmd.Request.GetCreateBatch()
	c.readEarlier(cmd, address, unscoped, done, func(key uint64, found *api.Batches) {
		b := &api.Batch{Key: key, Plan: plan, Fingerprint: cmd.Fingerprint, Actor: cmd.Actor}
		created := batchesResponse(&api.Batches{Batches: []*api.Batch{b}})
		switch {
		case len(found.Batches) > 0 && (!cmd.Repeats(found.Batches[0].Fingerprint) || tenantsDiffer(found.Batches[0].Plan, plan)):
			done(api.Failure(api.Code_REQUEST_ID_REUSED, "request id %q was used before for another batch operation: give this one a new id", cmd.Request.RequestId))
		case len(found.Batches) > 0:
			c.spreadKept(found.Batches[0], plan, deadline, created, done) // Some shard may not have logged it.
		case len(found.Coverage.MissingShards) > 0:
			done(api.RefuseForNow(api.Code_UNAVAILABLE, "a batch operation needs every shard, and shards %v did not answer", found.Coverage.MissingShards))
		case cmd.Deleted:
			done(api.Failure(api.Code_NOT_FOUND, "process definition %d has been deleted: deploy it again, or name another version", plan.DefinitionKey))
		default:
			c.unlessSignalIsKeyless(plan.Conditions, done, func() { c.decide(b, deadline, created, done) })
		}
	})
}

// readEarlier finds the key of a request's operation, and what an earlier attempt has stored under that. An id is scoped by
// the one instance or process that its request addresses, if there is one. unscoped is what is kept under the bare id.
func (c batchCoordinator) readEarlier(cmd *record.Command, address string, unscoped *api.Batches, refused func(*api.Response), done func(uint64, *api.Batches)) {
	// Cluster version 2 scoped no id.
	if address == "" || len(unscoped.Batches) > 0 && cmd.Repeats(unscoped.Batches[0].Fingerprint) {
		done(idHash(cmd.Request.RequestId), unscoped)
		return
	}
	key := idHash(api.ScopedID(cmd.Request.RequestId, address))
	c.read(key, nil, refused, func(found *api.Batches) { done(key, found) })
}

// tenantsDiffer tells a plan for the default tenant from one for all, whose request ids look alike. A plan without a scope
// was made while there was only one tenant.
func tenantsDiffer(a, b *api.BatchPlan) bool {
	i := slices.IndexFunc(a.Conditions, (*api.Condition).IsScope)
	j := slices.IndexFunc(b.Conditions, (*api.Condition).IsScope)
	return i >= 0 && j >= 0 && a.Conditions[i].Scope.HasTenant(api.AllTenants) != b.Conditions[j].Scope.HasTenant(api.AllTenants)
}

// orderID keeps apart the request ids of different callers.
func orderID(req *api.Request) uint64 {
	if user := ownerOfID(req); user != "" {
		return idHash(strconv.Quote(user) + req.RequestId)
	}
	return idHash(req.RequestId)
}

// decide has one shard log a new operation before any other does. That shard keeps the first plan that it gets for a key,
// and the others are sent only what it has kept. So attempts that overlap cannot leave them with different plans.
func (c batchCoordinator) decide(b *api.Batch, deadline time.Duration, success *api.Response, done func(*api.Response)) {
	slot := keys.Slot(b.Key)
	c.spreadTo(keys.Range{First: slot, Last: slot}, b, false, deadline, success, func(first *api.Response) {
		if first.Code != api.Code_OK {
			done(first)
			return
		}
		c.read(b.Key, nil, func(*api.Response) { done(partlyStored()) }, func(kept *api.Batches) {
			if len(kept.Batches) == 0 {
				done(partlyStored())
			} else {
				c.spreadKept(kept.Batches[0], b.Plan, deadline, success, done)
			}
		})
	})
}

// spreadKept spreads an operation that some shards have logged. They may have ended their parts and redacted the plan, so
// what that lacks is taken from the plan of the request.
func (c batchCoordinator) spreadKept(kept *api.Batch, requested *api.BatchPlan, deadline time.Duration, success *api.Response, done func(*api.Response)) {
	kept.Plan = kept.Plan.Unredact(requested)
	c.spread(kept, true, deadline, success, done)
}

func partlyStored() *api.Response {
	return api.Failure(api.Code_UNKNOWN, "not every shard has confirmed this, and it takes effect on those that have logged it: repeat it with the same request id")
}

// steer answers a SteerBatch request.
func (c batchCoordinator) steer(ctx context.Context, req *api.Request, op *api.SteerBatch, deadline time.Duration, done func(*api.Response)) {
	c.read(op.BatchKey, req.Scope, done, func(found *api.Batches) {
		if len(found.Batches) == 0 {
			done(noSuchBatch(true, op.BatchKey, found.Coverage))
			return
		}
		b := found.Batches[0]
		if refusal := api.Refuses(ctx, req.Operation(), b.Plan.Role(), api.MayWrite|api.WithinTenants); refusal != nil {
			done(refusal)
			return
		}
		order := &api.BatchOrder{Id: orderID(req), Revision: 1, State: op.State}
		if len(b.Orders) > 0 {
			order.Revision = b.Orders[len(b.Orders)-1].Revision + 1
		}
		formerID := orderID(&api.Request{RequestId: req.RequestId, Scope: req.Scope}) // As for Command.former_fingerprint.
		earlier := slices.IndexFunc(b.Orders, func(o *api.BatchOrder) bool { return o.Id == order.Id || o.Id == formerID })
		switch {
		case earlier >= 0 && b.Orders[earlier].State != op.State:
			done(api.Failure(api.Code_REQUEST_ID_REUSED, "request id %q was used before with other content: give this request a new id", req.RequestId))
		case earlier >= 0:
			c.spread(b, true, deadline, new(api.Response), done)
		case b.Ended(), b.OrderedState() == api.Batch_CANCELED && op.State != api.Batch_CANCELED:
			done(api.Failure(api.Code_INVALID_STATE, "batch operation %d has ended or been cancelled", b.Key))
		case len(b.Orders) >= maxBatchOrders && b.OrderedState() != api.Batch_CANCELED && op.State != api.Batch_CANCELED:
			done(api.Failure(api.Code_INVALID_STATE, "batch operation %d has been suspended and resumed %d times: cancel it, and create another", b.Key, len(b.Orders)))
		default:
			if b.OrderedState() != api.Batch_CANCELED || len(b.Orders) < maxBatchOrders {
				b.AddOrders([]*api.BatchOrder{order})
			}
			c.spread(b, false, deadline, new(api.Response), done)
		}
	})
}

// spread has every shard log an operation, and then answers with success. stored says that some shard has
// logged this request already, so that it can no longer be refused. It runs on the control loop.
func (c batchCoordinator) spread(b *api.Batch, stored bool, deadline time.Duration, success *api.Response, done func(*api.Response)) {
	c.spreadTo(allSlots, b, stored, deadline, success, done)
}

func (c batchCoordinator) spreadTo(slots keys.Range, b *api.Batch, stored bool, deadline time.Duration, success *api.Response, done func(*api.Response)) {
	cmd := &record.Command{
		Batch: &api.Batch{
			Key: b.Key, Plan: b.Plan, Fingerprint: b.Fingerprint, Actor: b.Actor, CreatedAt: b.CreatedAt, Orders: b.Orders, PredatesRestore: b.PredatesRestore,
		},
	}
	var failure *api.Response
	finish := func() {
		switch {
		case failure == nil:
			done(success)
		case stored:
			done(partlyStored())
		default:
			done(failure)
		}
	}
	if target := b.Plan.DefinitionKey; target != 0 {
		cmd.Definitions = []uint64{target}
		if c.calls.Catalog.Map().Definition(target) == nil {
			failure = api.RefuseForNow(api.Code_UNAVAILABLE, "this node has not heard of process definition %d yet", target)
			finish()
			return
		}
	}
	body := wire.Marshal(cmd)
	c.calls.askOwners(slots, func(part keys.Range, answered func(rest uint32)) {
		c.calls.sendForAck(router.Slot(part.First), wire.Call_WRITE, body, deadline, func(response *api.Response, ack *record.Ack) {
			stored = stored || response.Code == api.Code_OK || response.Code == api.Code_UNKNOWN
			if response.Code == api.Code_OK {
				answered(ack.BatchSlotsEnd)
			} else {
				failure = response
				answered(part.Last + 1)
			}
		})
	}, finish)
}
