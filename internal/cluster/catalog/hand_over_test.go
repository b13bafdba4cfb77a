package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/record"
)

func TestNothingIsDeployedOrDeletedOnceTheHandOverIsConfirmed(t *testing.T) {
	c := newCatalog(t)
	c.machine.commit(&record.Change{ClusterVersion: record.ClusterVersion + 1})
	stale := c.Confirmation()
	require.Equal(t, [][2]int{{1, 1}}, c.deploy("r1", source("a1", "a")))
	c.apply(stale)
	require.False(t, c.HandsOver())

	c.apply(c.Confirmation())
	require.True(t, c.HandsOver())
	confirmed := c.Map
	require.Nil(t, c.apply(&record.CatalogCommand{RequestId: "r2", Deploy: []*record.Source{source("a2", "a")}}))
	require.Nil(t, c.apply(&record.CatalogCommand{RequestId: "r3", Delete: 1}))
	require.Same(t, confirmed, c.Map)
}
