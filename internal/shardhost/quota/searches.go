package quota

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/view/search"
)

// A Meter charges a search to its tenants. The nil Meter charges nobody.
type Meter []*account

// AdmitSearch returns the Meter of a search or a count, or else its refusal. One that is admitted runs to its end, and
// its tenants then wait until that time has been made up for.
func (e *Enforcer) AdmitSearch(req *api.Request) (meter Meter, refusal *api.Response) {
	if !e.InUse() {
		return nil, nil
	}
	for _, tenant := range e.withoutForeign(tenantsOf(req), req) {
		a := e.accountOf(tenant)
		if a == nil || slices.Contains(meter, a) {
			continue
		}
		if !a.searches.admit(0, e.Replica.Runtime.Now()) {
			a.use.RefusedForSearches.Add(1)
			return nil, api.NoRoomForRead(a.tooManySearches.Reason, "%s", a.tooManySearches.Words)
		}
		meter = append(meter, a)
	}
	return meter, nil
}

// Charge adds the cost of one slice.
func (m Meter) Charge(cost, now time.Duration) {
	for _, a := range m {
		a.use.SearchTime.Add(int64(cost))
		a.searches.charge(cost.Seconds()*1000, now)
	}
}

// tenantsOf returns the tenants to which a read is limited. Its filter can only narrow its scope, so that no
// tenant can spend another's time.
func tenantsOf(req *api.Request) (tenants []string) {
	scope := req.GetCount().GetScope()
	conditions := req.GetSearch().GetConditions()
	for _, c := range conditions {
		if c.IsScope() {
			scope = c.Scope
		}
	}
	switch {
	case scope != nil && len(scope.Tenants) == 0:
		return []string{api.DefaultTenant}
	case scope != nil && !slices.Contains(scope.Tenants, api.AllTenants):
		filter := search.NewFilter(slices.DeleteFunc(slices.Clone(conditions), func(c *api.Condition) bool { return c.Field != api.FieldTenant }))
		return narrowed(scope.Tenants, func(tenant string) bool {
			return filter.Judge(func(c search.Condition) search.Verdict { return c.Texts(tenant) }) != search.Fails
		})
	}
	if listed, ok := search.NewFilter(conditions).Listed(api.FieldTenant); ok {
		for _, operand := range listed.Operands {
			tenants = append(tenants, operand.Text)
		}
	}
	return tenants
}

// withoutForeign narrows the tenants of a read to those that have the definitions which it names.
func (e *Enforcer) withoutForeign(tenants []string, req *api.Request) []string {
	if len(tenants) < 2 {
		return tenants
	}
	var owners []string
	note := func(definition uint64) {
		if process := e.Replica.Node.ProcessID(definition); process != "" {
			owners = append(owners, api.TenantOf(process))
		}
	}
	note(req.GetCount().GetDefinitionKey())
	if listed, ok := search.NewFilter(req.GetSearch().GetConditions()).Listed(api.FieldDefinitionKey); ok {
		for _, operand := range listed.Operands {
			note(uint64(operand.Number))
		}
	}
	return narrowed(tenants, func(tenant string) bool { return slices.Contains(owners, tenant) })
}

// narrowed returns the tenants that a read reaches. If it reaches none they all pay, so that no read is free.
func narrowed(tenants []string, reaches func(string) bool) []string {
	if reached := slices.DeleteFunc(slices.Clone(tenants), func(tenant string) bool { return !reaches(tenant) }); len(reached) > 0 {
		return reached
	}
	return tenants
}
