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
	for _, tenant := range tenantsOf(req) {
		a := e.accountOf(tenant)
		if a == nil || slices.Contains(meter, a) {
			continue
		}
		if a.searches.isEmpty(searchBurst, e.Replica.Runtime.Now()) {
			a.use.RefusedForSearches.Add(1)
			return nil, api.Failure(api.Code_RESOURCE_EXHAUSTED, "%s; try again later", a.tooManySearches)
		}
		meter = append(meter, a)
	}
	return meter, nil
}

// Charge adds the cost of one slice.
func (m Meter) Charge(cost, now time.Duration) {
	for _, a := range m {
		a.use.SearchTime.Add(int64(cost))
		if millis := a.quota.GetSearchMillisPerSecond(); millis > 0 {
			a.searches.take(time.Duration(float64(cost)*1000/(float64(millis)*a.share)), now)
		}
	}
}

// tenantsOf returns the tenants to which a read is limited. Its filter counts only if it could reach them all, so that no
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
		return scope.Tenants
	}
	if listed, ok := search.NewFilter(conditions).Listed(api.FieldTenant); ok {
		for _, operand := range listed.Operands {
			tenants = append(tenants, operand.Text)
		}
	}
	return tenants
}
