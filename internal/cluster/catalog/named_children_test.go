package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

func TestADeploymentThatNamesFurtherChildrenWaitsForTheLatestRollout(t *testing.T) {
	c := newCatalog(t)
	deploy := func(id, callee, namedCallee string, rolledOut uint64) api.Code {
		s := source(id+callee+namedCallee, id)
		s.Processes[0].Identities = new(record.Identities)
		if callee != "" {
			s.Processes[0].Callees = []string{callee}
		}
		if namedCallee != "" {
			s.Processes[0].NamedCallees = []string{namedCallee}
		}
		return c.apply(&record.CatalogCommand{RequestId: string(s.Xml), Deploy: []*record.Source{s}, RolledOut: rolledOut}).Code
	}
	latest := func() uint64 { return c.machine.current.StartEventsVersion() }
	require.Equal(t, api.Code_UNAVAILABLE, deploy("order", "", "customs", 0))
	first := latest()
	require.Equal(t, api.Code_UNAVAILABLE, deploy("return", "", "customs", 0), "the shards may not have heard of the first")
	require.Equal(t, first, latest())
	require.Equal(t, api.Code_OK, deploy("customs", "stamp", "", 0), "no call reaches it yet")
	require.Equal(t, api.Code_UNAVAILABLE, deploy("order", "", "customs", first), "it now reaches one more process")
	require.Empty(t, c.machine.current.Versions("order"))
	c.reopen()
	require.Equal(t, api.Code_OK, deploy("order", "", "customs", latest()))
	require.Equal(t, api.Code_OK, deploy("return", "", "customs", 0))
	require.Equal(t, api.Code_UNAVAILABLE, deploy("stamp", "seal", "", latest()))
	require.Equal(t, []string{"customs", "seal", "stamp"}, c.machine.current.NamedChildren[api.DefaultTenant])
}
