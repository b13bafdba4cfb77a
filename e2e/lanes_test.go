package e2e

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

// The simulation has one thread, so only these tests show that lanes share nothing unsafely. They also run under the race detector.

// setLanes gives a node's next process so many lanes. It sets a variable, since earlier releases would refuse the flag.
func setLanes(n *localcluster.Node, count int) {
	n.Env = append(n.Env, fmt.Sprint("MILLRACE_TEST_LANES=", count))
}

// foundWithLanes returns a cluster whose nodes have three lanes, two and one in turn, and lead two shards each.
func foundWithLanes(t *testing.T, config localcluster.Config) *cluster {
	config.Env = []string{"MILLRACE_CORES=2"}
	config.Prepare = func(n *localcluster.Node) error {
		setLanes(n, 3-n.Index%3)
		return nil
	}
	c := launch(t, config)
	c.endpoint(0).must(deployment(orderModel))
	return c
}

func TestLanesMayChangeAtEachRestart(t *testing.T) {
	t.Parallel()
	c := foundWithLanes(t, localcluster.Config{Nodes: 3})
	require.Contains(t, c.endpoint(0).series(), `millrace_lane_busy_seconds_total{lane="3"}`)
	l := c.load()
	for i, n := range c.Nodes {
		l.advance(300)
		n.Kill()
		setLanes(n, 1+i)
		l.advance(100)
		c.revive(n)
	}
	l.roll(c.Nodes[:1], func() { setLanes(c.Nodes[0], 4) })
	l.audit()
}

func TestLanesAreSplitBackedUpAndRestored(t *testing.T) {
	t.Parallel()
	backups := t.TempDir()
	var folder string
	var certain map[rest.Key][]string
	t.Run("back up", func(t *testing.T) {
		c := foundWithLanes(t, localcluster.Config{Nodes: 1, Spares: 2, Flags: []string{"--backup-dir", backups, "--backup-every", "1s"}})
		l := c.load()
		l.advance(300)
		_, err := c.Grow(2)
		require.NoError(t, err)
		c.awaitBalance(0, 3)
		l.advance(300)
		certain = l.sofar()
		folder = filepath.Join(backups, decode[rest.Backup](t, l.endpoint(0).run("backup", "--json")).Name)
		l.audit()
	})
	d := foundWithLanes(t, localcluster.Config{Nodes: 1, Flags: []string{"--restore", folder}}).endpoint(0)
	await(t, "the shards have come to rest", func() bool { return d.cluster().Settled })
	restored := d.census()
	require.Subset(t, restored, slices.Collect(maps.Keys(certain)))
	for _, key := range restored {
		d.resume(key, certain[key])
	}
}

func TestAnUpgradeCoversEveryLane(t *testing.T) {
	t.Parallel()
	upgrade := func(t *testing.T, old, next string, version uint32) {
		l := foundWithLanes(t, localcluster.Config{Nodes: 3, Binary: old}).load()
		for _, n := range l.Nodes {
			l.advance(200)
			l.replace(n, next)
		}
		l.awaitVersion(version, l.Nodes...)
		l.advance(300)
		l.audit()
	}
	t.Run("from the last release", func(t *testing.T) { upgrade(t, earlierBuilds(t), binary, record.ClusterVersion) })
	t.Run("to the next release", func(t *testing.T) { upgrade(t, binary, buildNextRelease(t), record.ClusterVersion+1) })
}
