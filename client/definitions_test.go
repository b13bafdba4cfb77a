package client_test

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// A node that is cut off finds the catalog down, and answers from a cache that lacks a deployment.
func TestTheInventoryIsTheFreshestThatAnyNodeHas(t *testing.T) {
	node := func(version uint64, missing ...uint64) api.Backend {
		return gatewaytest.Func(func(_ context.Context, _ *api.Request, done func(*api.Response)) {
			found := &api.Found{Digest: version, DedupWindows: new(api.DedupWindows), Coverage: &api.Coverage{MissingShards: missing}}
			done(&api.Response{CatalogVersion: version, Result: &api.Response_Found{Found: found}})
		})
	}
	for name, freshest := range map[string]api.Backend{"catalog": node(2), "cache": node(2, 1)} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, []api.Backend{node(1, 1), freshest, node(1, 1)})
				for range 50 {
					inventory, err := c.Inventory(t.Context(), client.Inventory{})
					require.NoError(t, err)
					require.EqualValues(t, 2, inventory.Digest)
				}
			})
		})
	}
}
