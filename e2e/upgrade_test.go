package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/testing/localcluster"
)

// leap is how many blocks of keys the next release skips for each one that it uses.
const leap = 1 << 20

// buildNextRelease builds these sources with one more cluster version. That changes keys, so
// replicas that did not switch at the same entry would differ in nearly every row.
func buildNextRelease(t *testing.T) string {
	dir := t.TempDir()
	replaced := map[string]string{}
	for file, edit := range map[string][2]string{
		"../internal/schema/record/cluster_version.go": {fmt.Sprint("const ClusterVersion = ", record.ClusterVersion), fmt.Sprint("const ClusterVersion = ", record.ClusterVersion+1)},
		"../internal/shard/shard.go":                   {"s.meta.Block++", fmt.Sprintf("if s.meta.Block++; s.ClusterVersion > %d { s.meta.Block += %d }", record.ClusterVersion, leap)},
	} {
		source, err := os.ReadFile(file)
		require.NoError(t, err)
		require.Contains(t, string(source), edit[0])
		replaced[file] = filepath.Join(dir, filepath.Base(file))
		require.NoError(t, os.WriteFile(replaced[file], []byte(strings.Replace(string(source), edit[0], edit[1], 1)), 0o600))
	}
	overlay, _ := json.Marshal(object{"Replace": replaced})
	require.NoError(t, os.WriteFile(filepath.Join(dir, "overlay"), overlay, 0o600))
	next := filepath.Join(dir, "millrace")
	output, err := exec.Command("go", "build", "-overlay", filepath.Join(dir, "overlay"), "-o", next, "../cmd/millrace").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return next
}

func (l *load) hasLeapt() bool {
	for key := range l.sofar() {
		if uint64(key)-keys.New(keys.Slot(uint64(key)), 0) >= keys.New(0, leap) {
			return true
		}
	}
	return false
}

func TestARollingUpgradeSwitchesOnlyOnceEveryNodeKnowsHow(t *testing.T) {
	t.Parallel()
	next := buildNextRelease(t)
	l := found(t, 3).load()
	first := l.Nodes[0]
	last := l.Nodes[2]
	replace := func(n *localcluster.Node, build string, flags ...string) {
		l.roll([]*localcluster.Node{n}, func() {
			n.Binary = build
			n.Flags = flags
		})
	}
	requireOld := func() {
		require.EqualValues(t, record.ClusterVersion, l.endpoint(1).cluster().ClusterVersion)
		require.False(t, l.hasLeapt())
	}

	replace(first, next)
	replace(l.Nodes[1], next)
	requireOld()
	await(t, "the status shows the nodes that are ahead", func() bool { return strings.Count(l.endpoint(2).run("status"), "knows cluster version") == 2 })

	replace(last, next, "--max-cluster-version", fmt.Sprint(record.ClusterVersion))
	requireOld()
	replace(last, binary) // So far the upgrade can be undone.
	requireOld()

	replace(last, next)
	await(t, "the shards have switched", l.hasLeapt)
	require.False(t, slices.ContainsFunc(l.endpoint(0).cluster().Nodes, func(n rest.Node) bool { return n.ClusterVersion != record.ClusterVersion+1 }))
	l.advance(300)

	require.NoError(t, first.Stop())
	first.Binary = binary
	require.Contains(t, l.refusesToRun(first), "run a newer build")
	require.NoError(t, os.RemoveAll(first.DataDir))
	require.Contains(t, l.refusesToRun(first), "run a newer build", "with an empty disk")
	first.Binary = next
	l.revive(first)
	l.audit()
}
