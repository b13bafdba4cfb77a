package e2e

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

// A node that is confined to one core runs one goroutine at a time, which no other test's nodes do.
func TestNodesWithOneThreadGetThroughARushAndACrash(t *testing.T) {
	t.Parallel()
	const rush = 500
	cpus := localcluster.AllowedCPUs()
	c := launch(t, localcluster.Config{Nodes: 3, CPUs: cpus[max(0, len(cpus)-3):], Flags: []string{"--cores", "1"}})
	c.endpoint(0).must(deployment(orderModel))
	for node := range c.Nodes {
		require.Equal(t, 1.0, c.endpoint(node).series()["go_sched_gomaxprocs_threads"])
	}
	l := c.load()
	var rushing sync.WaitGroup
	for range rush {
		rushing.Go(func() { l.place(t.Context()) })
	}
	rushing.Wait()
	c.Nodes[0].Kill()
	l.advance(200)
	c.revive(c.Nodes[0])
	l.advance(200)
	l.audit()
}
