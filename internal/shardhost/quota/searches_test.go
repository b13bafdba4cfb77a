package quota

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestASearchIsChargedToTheTenantsThatItIsLimitedTo(t *testing.T) {
	inRetail := &api.Condition{Field: api.FieldTenant, Operands: []*api.Operand{{Text: "retail"}}}
	scope := func(tenants ...string) *api.Condition { return api.ScopeOfTenants(tenants...).Condition() }
	charged := func(conditions ...*api.Condition) []string {
		return tenantsOf(&api.Request{Op: &api.Request_Search{Search: &api.Search{Conditions: conditions}}})
	}
	require.Empty(t, charged())
	require.Empty(t, charged(scope(api.AllTenants)))
	require.Equal(t, []string{"retail"}, charged(inRetail))
	require.Equal(t, []string{"retail"}, charged(inRetail, scope(api.AllTenants)))
	require.Equal(t, []string{api.DefaultTenant}, charged(inRetail, scope()))
	require.Equal(t, []string{"acme", "bulk"}, charged(inRetail, scope("acme", "bulk")), "a filter must not spend another tenant's time")
	require.Equal(t, []string{"retail"}, charged(inRetail, scope("acme", "retail")), "nor the time of a tenant that it leaves out")
	notInRetail := &api.Condition{Field: api.FieldTenant, Operator: api.Condition_NOT_IN, Operands: inRetail.Operands}
	require.Equal(t, []string{"acme"}, charged(notInRetail, scope("acme", "retail")))
	require.Equal(t, []string{"acme"}, tenantsOf(&api.Request{Op: &api.Request_Count{Count: &api.Count{Scope: api.ScopeOfTenants("acme")}}}))
}
