package gateway

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
)

const maxDescription = 4096

func (c *check) tenantID(id string) {
	if !api.IsTenantID(id) {
		c.invalid("the tenant id is %.100q: it must be %s", id, api.TenantIDForm)
	}
}

func (c *check) saveTenant(op *api.SaveTenant) {
	c.tenantID(op.Tenant.GetId())
	if op.OnlyQuota {
		op.Exists = true
		op.Tenant = &api.Tenant{Id: op.Tenant.GetId(), Quota: op.Tenant.GetQuota()}
	} else {
		c.tenant(op.Tenant)
	}
	bound := func(name string, value, most int64) {
		if value < 0 || value > most {
			c.invalid("%s is %d: it must be from 1 to %d", name, value, most)
		}
	}
	quota := op.Tenant.GetQuota()
	bound("startsPerSecond", quota.GetStartsPerSecond(), api.MaxQuotaRate)
	bound("storedBytes", quota.GetStoredBytes(), math.MaxInt64)
	bound("searchMillisPerSecond", quota.GetSearchMillisPerSecond(), api.MaxQuotaRate)
}

func (c *check) tenant(t *api.Tenant) {
	if id := t.GetId(); id == "." || id == ".." || id == "search" {
		c.invalid("the path /v2/tenants/%s could not name this tenant: choose another id", id)
	}
	c.required("tenant's name", t.GetName())
	if text := t.GetDescription(); len(text) > maxDescription || !utf8.ValidString(text) {
		c.invalid("the tenant's description must be UTF-8 of at most %d bytes", maxDescription)
	}
}

// tenantsOfPoll makes the tenants, which are a set, distinct.
func (c *check) tenantsOfPoll(poll *api.ActivateJobs) {
	if len(poll.Tenants) == 0 {
		return
	}
	distinct := map[string]bool{}
	for _, id := range poll.Tenants {
		id = api.TenantID(id)
		distinct[id] = true
		if len(distinct) > maxList {
			c.count("tenant id", len(poll.Tenants))
		} else if id != api.AllTenants {
			c.tenantID(id)
		}
		if c.refusal != nil {
			return
		}
	}
	poll.Tenants = slices.Sorted(maps.Keys(distinct))
}

var allTenants, onlyDefault = []string{api.AllTenants}, []string{api.DefaultTenant}

func only(tenant string) []string {
	if tenant == api.DefaultTenant { // Stock clients name it in every request.
		return onlyDefault
	}
	return []string{tenant}
}

// needsTenants reports whether the guard has to settle a request's tenants: because the caller or the request limits them,
// or because they follow from the token or from a key.
func needsTenants(caller *api.Caller, req *api.Request) bool {
	if poll := req.GetActivateJobs(); poll != nil && (len(poll.Tenants) > 0 || caller.Tenants.IsNamed()) {
		return true
	}
	return !caller.ReachesAllTenants() || req.Tenant != "" || sharesIDByKey(req)
}

// sharesIDByKey reports whether a request's id is qualified by the tenant of a deployed key. That must not depend on whether
// the request names that tenant too, or a repeat could act again. It spares the frequent requests the making of their rule.
func sharesIDByKey(req *api.Request) bool {
	return req.GetEvaluateConditions().GetDefinitionKey() != 0 || req.GetDeleteResource() != nil ||
		req.GetSuspendProcess().GetDefinitionKey() != 0 || req.GetCreateBatch().GetDefinitionKey() != 0
}

// chooseTenants settles which tenants the request reaches, or returns its refusal.
func (p *passage) chooseTenants() *api.Response {
	own := p.caller.Tenants.List()
	if p.seesAll() || p.Actions&api.MayMonitor != 0 && p.caller.Has(api.MayMonitor) {
		own = allTenants
	}
	poll := p.req.GetActivateJobs()
	named := poll.GetTenants()
	if p.req.Tenant != "" {
		if len(named) > 0 && !slices.Contains(named, api.AllTenants) && !slices.Contains(named, p.req.Tenant) {
			return api.Failure(api.Code_INVALID_ARGUMENT, "the poll's tenants do not include %q, which the request or its header %s names: give one of them", p.req.Tenant, api.TenantHeader)
		}
		named = only(p.req.Tenant)
	}
	for _, id := range named {
		if id != api.AllTenants && !api.ListsTenant(own, id) {
			return p.caller.Deny(p.req.Operation(), fmt.Sprintf("the token does not allow this in tenant %q: name one of its own, which GET /api/v1/caller lists", id), "tenant", id)
		}
	}
	p.tenants = named
	if len(named) == 0 || slices.Contains(named, api.AllTenants) {
		p.tenants = own
	}
	switch {
	case len(p.tenants) == 0:
		p.actIn(api.DefaultTenant)
	case len(p.tenants) == 1 && p.tenants[0] != api.AllTenants:
		p.actIn(p.tenants[0])
	case poll != nil || !p.HasName() && !p.InOneTenant:
		p.req.Tenant = ""
	case api.ListsTenant(p.tenants, api.DefaultTenant):
		p.actIn(api.DefaultTenant)
	default:
		return api.Failure(api.Code_INVALID_ARGUMENT, "the token is for several tenants: name one of %s", strings.Join(p.tenants, ", "))
	}
	p.named = named
	if len(named) == 0 && p.req.Tenant != "" && (p.HasName() || p.InOneTenant) {
		p.named = p.tenants
	}
	return nil
}

func (p *passage) seesAll() bool {
	return p.caller.Role >= p.req.Role() && p.caller.ReachesAllTenants()
}

// actIn limits the request to one tenant.
func (p *passage) actIn(tenant string) {
	p.req.Tenant = tenant
	if tenant == api.DefaultTenant {
		p.req.Tenant = ""
		p.tenants = nil
	} else if len(p.tenants) != 1 || p.tenants[0] != tenant {
		p.tenants = only(tenant)
	}
}

// KnowingTenants returns an engine for [Checked] that need not be asked whether a tenant exists, if exists says so.
func KnowingTenants(engine api.Backend, exists func(id string) bool) api.Backend {
	return knowingTenants{engine, exists}
}

type knowingTenants struct {
	api.Backend
	exists func(id string) bool
}

func (g *guard) knows(tenant string) bool {
	engine, knowing := g.engine.(knowingTenants)
	return tenant == api.DefaultTenant || tenant == api.AllTenants || knowing && engine.exists(tenant)
}

// proceedIfTenantExists keeps a message to a mistyped tenant from being stored for nobody, and a worker from waiting there for ever.
func (g *guard) proceedIfTenantExists(p passage, id string) {
	g.engine.Submit(p.ctx, &api.Request{Op: &api.Request_GetTenants{GetTenants: &api.GetTenants{Id: id, Cached: true}}}, func(response *api.Response) {
		switch response.Code {
		case api.Code_OK:
			g.proceed(p)
		case api.Code_NOT_FOUND:
			p.done(response)
		default:
			p.done(api.RefuseForNow(api.Code_UNAVAILABLE, "this node cannot find out whether tenant %q exists", id))
		}
	})
}

// qualifyName goes on with a copy of a request that it or qualifyID changes, because a gateway may use one without a tag again.
// None does so with a start, a message or a poll.
func (p *passage) qualifyName() {
	if len(p.tenants) > 0 && (p.HasName() || p.SharesID) && p.req.Tag == 0 && p.req.GetStart() == nil && p.req.GetPublish() == nil && p.req.GetActivateJobs() == nil {
		p.req = proto.CloneOf(p.req)
		p.Rule = p.req.Rule(p.caller)
	}
	if p.HasName() {
		*p.Name = api.Qualify(p.req.Tenant, *p.Name)
	}
	if poll := p.req.GetActivateJobs(); poll != nil {
		poll.Tenants = nil
		if p.req.Tenant == "" {
			poll.Tenants = p.tenants // The dispatcher qualifies the type for each.
		}
	}
}

func (p *passage) qualifyID() {
	if p.SharesID && p.req.RequestId != "" {
		p.req.RequestId = api.Qualify(strings.Join(p.tenants, ","), p.req.RequestId)
	}
}

// unqualifying wraps the callback of a request, so that no qualified name leaves the node. The frequent requests of the
// default tenant need no wrapper, because their answers can only have that tenant's names.
func unqualifying(req *api.Request, done func(*api.Response)) func(*api.Response) {
	tenant := req.Tenant
	mayNameOthers := true
	switch op := req.Op.(type) {
	case *api.Request_CompleteJob:
		return done // Its answer has no name.
	case *api.Request_Start:
		mayNameOthers = op.Start.DefinitionKey != 0
	case *api.Request_ActivateJobs:
		mayNameOthers = len(op.ActivateJobs.Tenants) > 0
	case *api.Request_Publish, *api.Request_Broadcast:
		mayNameOthers = false
	}
	if tenant == "" && !mayNameOthers {
		return done
	}
	return func(response *api.Response) { done(api.Unqualified(response, tenant)) }
}
