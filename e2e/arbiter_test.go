package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

// Each of four nodes is a replica or the arbiter of every group. These two are one of each for the catalog.
func TestRecoverGoesOnWithoutAReplicaAndItsArbiter(t *testing.T) {
	t.Parallel()
	c := launch(t, localcluster.Config{Nodes: 4, Flags: []string{"--arbiter", "also"}})
	c.endpoint(0).must(deployment(orderModel))
	picture := c.endpoint(0).cluster()
	var left endpoint
	var gone []*localcluster.Node
	for i, n := range c.Nodes {
		if id := c.endpoint(i).cluster().Self; id == picture.CatalogArbiter || id == picture.CatalogReplicas[0] {
			gone = append(gone, n)
		} else {
			left = c.endpoint(i)
		}
	}
	o := order{ref: "o-1"}
	key := left.start(o)
	for _, n := range gone {
		n.Kill()
	}
	await(t, "the command names the arbiter", func() bool {
		return strings.Contains(left.refuses("recover"), "The catalog has lost a replica and its arbiter")
	})

	left.run("recover", "--accept-data-loss", "--gone", fmt.Sprint(picture.CatalogArbiter, ",", picture.CatalogReplicas[0]), "--timeout", hangTimeout.String())
	require.Zero(t, left.cluster().CatalogArbiter)
	left.finish(key, o)
}
