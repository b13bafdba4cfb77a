package e2e

import (
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

func useTenantRoutes(d endpoint) {
	creation := post(object{"tenantId": "acme"}, "/v2/tenants")
	require.Equal(d.t, 201, d.must(creation).status)
	d.must(creation)
	d.must(write("PUT", object{"name": "Acme Ltd"}, "/v2/tenants/acme"))
	want := rest.Tenant{TenantID: "acme", Name: "Acme Ltd"}
	require.Equal(d.t, want, read[rest.Tenant](d, "/v2/tenants/acme"))
	require.Equal(d.t, []rest.Tenant{{TenantID: "<default>", Name: "Default"}, want}, answer[rest.TenantPage](d, post(nil, "/v2/tenants/search")).Items)
}
