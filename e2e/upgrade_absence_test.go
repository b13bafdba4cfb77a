package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/schema/record"
)

func (c *cluster) awaitGivenUp() {
	await(c.t, "the node is given up", func() bool {
		return slices.ContainsFunc(c.endpoint(0).cluster().Nodes, func(n rest.Node) bool { return n.Gone })
	})
}

func TestANodeHoldsAnUpgradeBackEvenWhileItIsDead(t *testing.T) {
	t.Parallel()
	released := earlierBuilds(t)
	c := foundWith(t, released, 3, "--cores", "1", "--replace-after", "3s")
	holder := c.Nodes[2]
	c.replace(holder, binary, "--max-cluster-version", fmt.Sprint(record.ClusterVersion-1))
	for _, n := range c.Nodes[:2] {
		c.replace(n, binary, n.Flags...)
	}
	holder.Kill()
	c.awaitGivenUp()
	require.EqualValues(t, record.ClusterVersion-1, c.endpoint(0).cluster().ClusterVersion)

	c.revive(holder)
	c.replace(c.Nodes[1], released)
	c.replace(c.Nodes[1], binary)
	c.replace(holder, binary)
	c.awaitVersion(record.ClusterVersion, c.Nodes...)
}

func TestAHolderOnTheLastReleaseHoldsAnUpgradeBackWhileItIsDead(t *testing.T) {
	t.Parallel()
	released := earlierBuilds(t)
	c := foundWith(t, released, 3, "--cores", "1", "--replace-after", "3s")
	holder := c.Nodes[2]
	c.replace(holder, released, "--max-cluster-version", fmt.Sprint(record.ClusterVersion-1))
	for _, n := range c.Nodes[:2] {
		c.replace(n, binary, n.Flags...)
	}
	require.EqualValues(t, record.ClusterVersion-1, c.endpoint(0).cluster().ClusterVersion, "it holds while it runs")
	holder.Kill()
	c.awaitGivenUp()
	for began := time.Now(); time.Since(began) < 5*time.Second; time.Sleep(200 * time.Millisecond) {
		require.EqualValues(t, record.ClusterVersion-1, c.endpoint(0).cluster().ClusterVersion)
	}
}

func TestANodeThatHasMissedEverySwitchOfAnUpgradeFollows(t *testing.T) {
	t.Parallel()
	earlierBuilds(t)
	l := foundWith(t, binary+"-v1", 3, "--cores", "1", "--replace-after", "3s").load()
	away := l.Nodes[2]
	for _, n := range l.Nodes[:2] {
		l.replace(n, binary, n.Flags...)
	}
	l.advance(100)
	away.Kill()
	l.awaitVersion(record.ClusterVersion, l.Nodes[:2]...)
	l.advance(100)

	l.replace(away, binary)
	l.awaitVersion(record.ClusterVersion, away)
	l.audit()
}
