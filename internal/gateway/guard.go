package gateway

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// The guard limits a request to what its caller's grants allow, and to the tenants that it or its caller names.
//
// The problem: most requests name only a key, and only the key's shard knows which tenant, process, job type or assignee is
// behind it. Asking it first would cost a round trip, and the answer could be out of date by the time of the write.
//
// The invariant: such a request reaches the engine only with all that it names allowed, and with a Scope for the rest.
// What lies outside a scope gets the same answer as what does not exist.
//
// The steps, of which ruleOf chooses some for each kind of request:
//
//  1. A tenant that the request names must be one of the caller's, and must exist; see tenants.go.
//  2. A request that gives a name is refused here unless the name is granted. The name is then qualified by its tenant.
//  3. The key of something deployed is turned into its id, which never changes, and is judged here too.
//  4. Any other key goes to its shard with the scope. The shard judges it as it reads, or as it applies the command.
//  5. A search or a batch operation gets the scope as one more condition, and so do counts and the feed.
//
// The engine answers the guard's own look-ups at once, from the node's cache of the catalog, unless that lacks the answer.
type guard struct{ engine api.Backend }

// A passage is one request on its way through the guard.
type passage struct {
	api.Rule
	ctx    context.Context
	caller *api.Caller
	req    *api.Request
	done   func(*api.Response)
	// hasRole says that the caller needs no grant in its tenants.
	hasRole bool
	// tenants are those that the request may reach, as for api.ListsTenant.
	tenants []string
	// named are the tenants that must exist, and have yet to be looked up.
	named []string
}

// unasked stands for the caller of a node that asks for no credentials.
var unasked = &api.Caller{Role: api.RoleAdmin}

// submit takes a valid request that the caller's role or one of its grants may allow. The caller may be nil.
func (g *guard) submit(ctx context.Context, caller *api.Caller, req *api.Request, done func(*api.Response)) {
	caller = cmp.Or(caller, unasked)
	p := passage{Rule: req.Rule(caller), ctx: ctx, caller: caller, req: req, done: done, hasRole: max(caller.Role, caller.TenantRole) >= req.Role()}
	if refusal := p.chooseTenants(); refusal != nil {
		done(refusal)
		return
	}
	if p.HasName() && p.Scope == nil && !p.hasRole && !caller.Allows(p.Actions, *p.Name) {
		done(caller.Deny(req.Operation(), fmt.Sprintf("the token's roles do not allow this for %q: GET /api/v1/caller lists them", *p.Name), "name", *p.Name))
		return
	}
	g.proceed(p)
}

// proceed looks up what the guard does not know yet, and then hands the request to the engine.
func (g *guard) proceed(p passage) {
	for len(p.named) > 0 {
		id := p.named[0]
		p.named = p.named[1:]
		if !g.knows(id) {
			g.proceedIfTenantExists(p, id)
			return
		}
	}
	for i, key := range p.Keys {
		if key != 0 {
			p.Keys[i] = 0
			g.proceedIfGranted(p, key)
			return
		}
	}
	p.qualifyName()
	req := p.req
	done := unqualifying(req, p.done)
	if p.OwnsID && !p.hasRole {
		req.Scope = &api.Scope{User: p.caller.Name}
		done = withholdingHiddenResult(p.caller, done)
	}
	if p.Scope != nil {
		*p.Scope = p.reach()
		done = auditingNotFound(p.caller, req, done)
	}
	if p.Conditions != nil {
		p.narrow()
	}
	if req.GetGetCluster() != nil {
		done = p.showingOnlyOwnWork(done)
	}
	if req.GetListInstances() != nil && !p.seesAll() || req.GetCount().GetTimerHours() > 0 && !p.caller.ReachesAllTenants() {
		req.Scope = p.reach()
	}
	p.qualifyID()
	g.engine.Submit(p.ctx, req, done)
}

// reach returns the scope of the request.
func (p *passage) reach() *api.Scope {
	if p.hasRole {
		return api.ScopeOfTenants(p.tenants...)
	}
	scope := p.caller.Scope(p.Actions)
	scope.Tenants = p.tenants
	return scope
}

// narrow adds the scope to the conditions of a search or a batch operation.
func (p *passage) narrow() {
	if search := p.req.GetSearch(); search != nil {
		// A gateway that reads page after page sends the same search again, so that stays as it is.
		search = proto.CloneOf(search)
		p.req.Op = &api.Request_Search{Search: search}
		p.Conditions = &search.Conditions
	} else if p.req.RequestId != "" && !p.hasRole {
		// An operation's key follows from its request id alone, so another caller's id would lead to that one's operation.
		p.req.RequestId = fmt.Sprintf("%.16x", sha256.Sum256(fmt.Appendf(nil, "%q%s", p.caller.Name, p.req.RequestId)))
	}
	*p.Conditions = append(*p.Conditions, p.reach().Condition())
}

// proceedIfGranted goes on if the request may reach what is deployed under a key.
func (g *guard) proceedIfGranted(p passage, key uint64) {
	judge := func(id string) {
		tenant, name := api.Split(id)
		if id == "" || !api.ListsTenant(p.tenants, tenant) || !p.hasRole && !p.caller.Allows(p.Actions, name) {
			p.caller.Refused(p.req.Operation(), api.Code_NOT_FOUND, "key", key)
			p.done(api.Failure(api.Code_NOT_FOUND, "there is no definition with key %d for which the tenant and the token's roles allow this", key))
			return
		}
		p.actIn(tenant)
		g.proceed(p)
	}
	lookUp := &api.GetResource{Kind: api.GetResource_ANY, Key: key}
	g.engine.Submit(p.ctx, &api.Request{Op: &api.Request_GetResource{GetResource: lookUp}}, func(response *api.Response) {
		switch id := response.GetResource().GetId(); {
		case id != "":
			judge(id)
		case p.seesAll():
			p.actIn(api.TenantID(p.req.Tenant))
			g.proceed(p) // Nothing is hidden from this caller, so the engine may say what is wrong.
		case response.Code == api.Code_NOT_FOUND:
			judge("")
		default:
			p.done(api.RefuseForNow(api.Code_UNAVAILABLE, "this node cannot find out whether the token's roles allow this"))
		}
	})
}

// auditingNotFound records that a key was not found in the caller's scope. Not even this node is told whether it exists outside that.
func auditingNotFound(caller *api.Caller, req *api.Request, done func(*api.Response)) func(*api.Response) {
	if id := req.GetGetTenants().GetId(); id != "" && !caller.ReachesAllTenants() && !api.ListsTenant(caller.Tenants.List(), id) {
		caller.Refused(req.Operation(), api.Code_NOT_FOUND, "tenant", id)
	}
	key, _ := req.Target()
	key = cmp.Or(key, req.GetGetResource().GetKey(), req.GetSteerBatch().GetBatchKey(), req.GetGetBatches().GetBatchKey())
	if key == 0 || caller.Role >= req.Role() {
		return done
	}
	operation := req.Operation()
	return func(response *api.Response) {
		if response.Code == api.Code_NOT_FOUND {
			caller.Refused(operation, response.Code, "key", key)
		}
		done(response)
	}
}

// showingOnlyOwnWork leaves out of a description of the cluster the work that the request may not reach.
func (p *passage) showingOnlyOwnWork(done func(*api.Response)) func(*api.Response) {
	seesNodes := p.caller.Role >= api.RoleRead || p.caller.Has(api.MayMonitor)
	seesQueues := seesNodes || p.hasRole || p.caller.Has(api.MayMonitorTenants)
	tenants := p.tenants
	return func(response *api.Response) {
		response = proto.CloneOf(response)
		if cluster := response.GetCluster(); cluster != nil {
			cluster.Queues = slices.DeleteFunc(cluster.Queues, func(q *api.JobQueue) bool {
				return !seesQueues || !api.ListsTenant(tenants, api.TenantOf(q.Type))
			})
			for _, node := range cluster.Nodes {
				if !seesNodes {
					node.Activity = nil
				}
			}
		}
		done(response)
	}
}

// AsWriter returns a context in which a caller who may change only some processes reads only those.
func AsWriter(ctx context.Context) context.Context {
	caller := *cmp.Or(api.CallerOf(ctx), unasked)
	if max(caller.Role, caller.TenantRole) >= api.RoleWrite || !caller.Has(api.MayWrite) {
		return ctx
	}
	caller.Role = api.RoleAnyone
	caller.TenantRole = 0
	caller.Held = slices.DeleteFunc(slices.Clone(caller.Held), func(g api.Grant) bool { return g.Action != api.MayWrite })
	return api.WithCaller(ctx, caller)
}

// withholdingHiddenResult judges the result of a start by the process in which its instance has ended, since it may have been migrated.
func withholdingHiddenResult(caller *api.Caller, done func(*api.Response)) func(*api.Response) {
	return func(response *api.Response) {
		ended := response.GetInstance().GetSummary().GetDefinition()
		if ended != nil && max(caller.Role, caller.TenantRole) < api.RoleRead && !caller.Allows(api.Starting|api.Seeing, api.Bare(ended.ProcessId)) {
			key := response.Key
			response = api.Failure(api.Code_UNKNOWN, "instance %d was started, and has moved to a process whose result the token may not see", key)
			response.Key = key
		}
		done(response)
	}
}
