package e2e

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/cluster/upgrade"
	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

// foundWith is found for another build.
func foundWith(t *testing.T, build string, nodes int, flags ...string) *cluster {
	c := launch(t, localcluster.Config{Nodes: nodes, Binary: build, Flags: flags})
	c.endpoint(0).must(deployment(orderModel))
	return c
}

func hasReached(n *localcluster.Node, version uint32) bool {
	markers, _ := filepath.Glob(filepath.Join(n.DataDir, "*", upgrade.Marker(version)))
	return len(markers) > 0
}

// awaitVersion returns once some nodes follow the rules of a cluster version, and are ready.
func (c *cluster) awaitVersion(version uint32, nodes ...*localcluster.Node) {
	c.t.Helper()
	for _, n := range nodes {
		await(c.t, n.Name+" has handed over", func() bool { return hasReached(n, version) })
		require.NoError(c.t, n.WaitReady(boundedContext(c.t)))
	}
}

// replace restarts a node with another build.
func (c *cluster) replace(n *localcluster.Node, build string, flags ...string) {
	c.t.Helper()
	require.NoError(c.t, n.Stop())
	n.Binary = build
	n.Flags = flags
	c.revive(n)
}

func TestARollingUpgradeSwitchesOnlyOnceEveryNodeKnowsHow(t *testing.T) {
	t.Parallel()
	t.Run("from the last release", func(t *testing.T) { checkRollingUpgrade(t, earlierBuilds(t), binary, record.ClusterVersion) })
	t.Run("to the next release", func(t *testing.T) { checkRollingUpgrade(t, binary, buildNextRelease(t), record.ClusterVersion+1) })
}

func checkRollingUpgrade(t *testing.T, old, next string, version uint32) {
	l := foundWith(t, old, 3).load()
	first := l.Nodes[0]
	last := l.Nodes[2]
	roll := func(n *localcluster.Node, build string, flags ...string) {
		l.roll([]*localcluster.Node{n}, func() {
			n.Binary = build
			n.Flags = flags
		})
		require.Equal(t, version-1, l.endpoint(1).cluster().ClusterVersion)
		require.False(t, slices.ContainsFunc(l.Nodes, func(n *localcluster.Node) bool { return hasReached(n, version) }))
	}

	roll(first, next)
	require.NoError(t, l.Nodes[1].Stop())
	require.NoError(t, os.RemoveAll(l.Nodes[1].DataDir))
	l.replace(l.Nodes[1], next) // It learns from the others which rules to follow.
	await(t, "the status shows the nodes that are ahead", func() bool { return strings.Count(l.endpoint(2).run("status"), "knows cluster version") == 2 })

	roll(last, next, "--max-cluster-version", fmt.Sprint(version-1))
	roll(last, old) // So far the upgrade can be undone.
	roll(first, old)
	roll(first, next)

	l.replace(last, next)
	require.True(t, hasReached(last, version), "the last node is ready only once it has changed over")
	l.awaitVersion(version, l.Nodes...)
	require.Equal(t, version, l.endpoint(1).cluster().ClusterVersion)
	l.advance(300)

	require.NoError(t, first.Stop())
	first.Binary = old
	require.Contains(t, l.refusesToRun(first), "run a newer build")
	require.NoError(t, os.RemoveAll(first.DataDir))
	require.Contains(t, l.refusesToRun(first), "run a newer build", "with an empty disk")
	first.Binary = next
	l.revive(first)
	l.audit()
}

const fetchesInstead = "which this build does not run; fetching a snapshot instead"

func TestAfterAnUpgradeNoReplicaRunsTheEarlierLog(t *testing.T) {
	t.Parallel()
	l := foundWith(t, earlierBuilds(t), 3).load()
	away := l.Nodes[0]
	l.replace(away, binary)
	l.replace(l.Nodes[1], binary)
	l.advance(100)
	away.Kill()
	l.advance(100)
	l.replace(l.Nodes[2], binary)
	l.awaitVersion(record.ClusterVersion, l.Nodes[1:]...)
	l.advance(100)

	l.revive(away)
	require.True(t, hasReached(away, record.ClusterVersion))
	require.Contains(t, string(l.log(away)), fetchesInstead)

	damaged := l.Nodes[1]
	damaged.Kill()
	stores, _ := filepath.Glob(filepath.Join(damaged.DataDir, "*", "groups", "*", "FORMAT"))
	require.NotEmpty(t, stores)
	for _, file := range stores {
		require.NoError(t, os.Truncate(file, 0))
	}
	l.revive(damaged)
	require.Contains(t, string(l.log(damaged)), fetchesInstead)
	l.audit()
}

func TestAnUpgradeWaitsForMovesAndANodeThatWasGivenUpFollows(t *testing.T) {
	t.Parallel()
	c := launch(t, localcluster.Config{Nodes: 4, Spares: 2, Binary: earlierBuilds(t), Flags: []string{"--cores", "1", "--replace-after", "3s"}})
	c.endpoint(0).must(deployment(orderModel))
	l := c.load()
	gone := c.Nodes[3]
	gone.Kill()
	c.awaitGivenUp()
	added, err := c.Grow(2)
	require.NoError(t, err)
	present := slices.Concat(c.Nodes[:3], added)
	for _, n := range present {
		c.replace(n, binary, n.Flags...)
	}
	c.awaitVersion(record.ClusterVersion, present...)
	await(t, "the moves have ended", func() bool { return c.endpoint(0).cluster().Settled })

	c.replace(gone, binary, gone.Flags...)
	c.awaitVersion(record.ClusterVersion, gone)
	await(t, "the node is back", func() bool {
		picture := c.endpoint(0).cluster()
		return picture.Settled && !slices.ContainsFunc(picture.Nodes, func(n rest.Node) bool { return n.Gone })
	})
	l.audit()
}

func contentsOf(t *testing.T, dir string) map[string]string {
	contents := map[string]string{}
	require.NoError(t, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		data, _ := os.ReadFile(path) // A folder has none.
		contents[path] = string(data)
		return err
	}))
	return contents
}

func TestAnUpgradeDoesNotBeginWithoutTheProgramOfALaterStep(t *testing.T) {
	t.Parallel()
	earlierBuilds(t)
	c := foundWith(t, binary+"-v1", 1)
	n := c.Nodes[0]
	n.Kill()
	before := contentsOf(t, n.DataDir)

	n.Binary = filepath.Join(t.TempDir(), "millrace")
	require.NoError(t, os.Link(binary, n.Binary))
	require.NoError(t, os.Link(binary+"-v1", n.Binary+"-v1"))
	require.Regexp(t, `takes the program \S+millrace-v4; no data was changed`, c.refusesToRun(n))
	require.Equal(t, before, contentsOf(t, n.DataDir))
}

func TestAnUpgradeWithoutTheEarlierBinaryChangesNothing(t *testing.T) {
	t.Parallel()
	released := earlierBuilds(t)
	c := foundWith(t, released, 1)
	n := c.Nodes[0]
	o := order{ref: "kept"}
	key := c.endpoint(0).start(o)
	n.Kill()
	before := contentsOf(t, n.DataDir)

	n.Binary = filepath.Join(t.TempDir(), "millrace")
	require.NoError(t, os.Link(binary, n.Binary))
	require.Regexp(t, `takes the program \S+millrace-v4; no data was changed: .*make build`, c.refusesToRun(n))
	require.Equal(t, before, contentsOf(t, n.DataDir))

	n.Binary = released
	c.revive(n)
	c.endpoint(0).finish(key, o)
}
