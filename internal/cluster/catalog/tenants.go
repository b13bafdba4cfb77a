package catalog

import (
	"cmp"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

var onlyDefaultTenant = []*api.Tenant{{Id: api.DefaultTenant, Name: "Default"}}

// Tenants returns the default tenant, and the others in the order of their creation. The caller must not change the list. m may be nil.
func (m *Map) Tenants() []*api.Tenant {
	if m == nil || m.tenants == nil {
		return onlyDefaultTenant
	}
	return m.tenants
}

// HasTenant reports whether a tenant exists.
func (m *Map) HasTenant(id string) bool { return m.tenantAt(id) >= 0 }

func (m *Map) tenantAt(id string) int {
	return slices.IndexFunc(m.Tenants(), func(t *api.Tenant) bool { return t.Id == id })
}

func (m *Map) applyTenant(t *api.Tenant) {
	m.tenants = slices.Clone(m.Tenants())
	if at := m.tenantAt(t.Id); at >= 0 {
		m.tenants[at] = t
	} else {
		m.tenants = append(m.tenants, t)
	}
}

// ListTenants answers a GetTenants request.
func (m *Map) ListTenants(op *api.GetTenants) *api.Response {
	listed := slices.DeleteFunc(slices.Clone(m.Tenants()), func(t *api.Tenant) bool { return op.Id != "" && t.Id != op.Id || !op.Scope.HasTenant(t.Id) })
	if op.Id != "" && len(listed) == 0 {
		return noSuchTenant(op.Id)
	}
	return &api.Response{Result: &api.Response_Tenants{Tenants: &api.Tenants{Tenants: listed}}}
}

func noSuchTenant(id string) *api.Response {
	return api.Failure(api.Code_NOT_FOUND, "there is no tenant %q: create it first, or check the spelling", id)
}

// saveTenant creates or changes a tenant, by adding to change.
func (m *StateMachine) saveTenant(op *api.SaveTenant, change *record.Change) (*api.Deployment, *api.Response) {
	id := op.Tenant.GetId()
	at := m.current.tenantAt(id)
	switch exists := at >= 0; {
	case op.Exists && !exists:
		return nil, noSuchTenant(id)
	case exists && !op.Exists:
		return nil, api.Failure(api.Code_ALREADY_EXISTS, "tenant %q exists already: choose another id", id)
	case !exists && len(m.current.Tenants()) >= api.MaxTenants:
		return nil, api.Failure(api.Code_TOO_LARGE, "a cluster can have at most %d tenants", api.MaxTenants)
	}
	change.Tenant = op.Tenant
	if at >= 0 {
		described := op.Tenant
		limited := m.current.Tenants()[at]
		if op.OnlyQuota {
			described, limited = limited, described
		}
		change.Tenant = &api.Tenant{Id: id, Name: described.Name, Description: described.Description, Quota: limited.Quota}
	}
	return new(api.Deployment), nil
}

// Identify answers a GetResource request of the kind ANY.
func (m *Map) Identify(key uint64) *api.Response {
	id := m.idOf(key)
	if id == "" {
		return api.Failure(api.Code_NOT_FOUND, "nothing has been deployed with key %d", key)
	}
	return &api.Response{Result: &api.Response_Resource{Resource: &api.StoredResource{Id: id}}}
}

// idOf returns the qualified id of whatever was deployed under a key, deleted or not. It is empty for an unknown key.
func (m *Map) idOf(key uint64) string {
	if d := m.Definition(key); d != nil {
		return d.Definition.ProcessId
	}
	if r := m.resources.byKey[key]; r != nil {
		return cmp.Or(r.Decision.GetId(), idOf(r.Source))
	}
	return ""
}

// idOf returns the id of something that a source defines.
func idOf(source *record.Source) string {
	if len(source.Processes) > 0 {
		return source.Processes[0].Definition.GetProcessId()
	}
	return cmp.Or(source.Requirements.GetId(), source.Form.GetId())
}

// tenantOf returns the tenant that a client's change is about. It is api.AllTenants for a change to the whole cluster.
func (m *Map) tenantOf(c *record.Change) string {
	switch changed := slices.Concat(c.Suspended, c.Resumed, []uint64{c.Deleted}); {
	case c.Tenant != nil:
		return c.Tenant.Id
	case c.ClusterVariable != nil:
		return cmp.Or(c.ClusterVariable.Variable().Owner, api.AllTenants)
	case c.JobLimit != nil:
		return api.TenantOf(c.JobLimit.Type)
	case c.Index != nil:
		return api.TenantOf(c.Index.ProcessId)
	case len(c.Sources) > 0:
		return api.TenantOf(idOf(c.Sources[0]))
	case changed[0] != 0:
		return api.TenantOf(m.idOf(changed[0]))
	}
	return api.AllTenants
}
