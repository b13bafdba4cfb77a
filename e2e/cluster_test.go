// Package e2e tests the built program: real processes, sockets and disks.
//
// The tests wait for conditions, and run side by side as far as there are cores to
// spare. Those that time something or change the environment run alone, before the others.
package e2e

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/platform/bookkeeping"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

// hangTimeout only turns a hang into a message.
const hangTimeout = 2 * time.Minute

// coresPerTest keeps tests from starving each other's nodes, which would take that for a fault.
const coresPerTest = 2

var givenProgram = flag.String("program", "", "the program to test, such as the one that is shipped (default: build one)")

// binary is a copy of that program, in a folder where tests can put the earlier releases beside it.
var binary string

func TestMain(m *testing.M) {
	info, _ := debug.ReadBuildInfo()
	race := slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	tests := runtime.GOMAXPROCS(0) / coresPerTest
	if race {
		tests /= 2
	}
	if err := flag.Set("test.parallel", fmt.Sprint(max(1, tests))); err != nil {
		panic(err)
	}
	flag.Parse()
	dir, err := os.MkdirTemp("", "millrace-e2e-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	binary = filepath.Join(dir, "millrace")
	provide := exec.Command("go", "build", "-pgo=off", fmt.Sprint("-race=", race), "-o", binary, "../cmd/millrace")
	if *givenProgram != "" {
		provide = exec.Command("cp", *givenProgram, binary)
	}
	if output, err := provide.CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v: %s", err, output))
	}
	m.Run()
}

func boundedContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
	t.Cleanup(cancel)
	return ctx
}

// await polls until holds does. It may fail the test itself, unlike require.Eventually's.
func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(hangTimeout); !holds(); time.Sleep(20 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "gave up waiting until %s", what)
	}
}

type cluster struct {
	*localcluster.Cluster
	t *testing.T
}

// launch returns a ready cluster with nothing deployed.
func launch(t *testing.T, config localcluster.Config) *cluster {
	c := startProcesses(t, config)
	require.NoError(t, c.WaitReady(boundedContext(t)))
	return c
}

// startProcesses does not wait for the nodes.
func startProcesses(t *testing.T, config localcluster.Config) *cluster {
	config.Binary = cmp.Or(config.Binary, binary)
	started, err := localcluster.Start(config)
	require.NoError(t, err)
	c := &cluster{started, t}
	t.Cleanup(func() {
		c.checkLogs()
		require.NoError(t, c.Close())
	})
	return c
}

// found returns a ready cluster with the process "order".
func found(t *testing.T, nodes int, flags ...string) *cluster {
	c := launch(t, localcluster.Config{Nodes: nodes, Flags: flags})
	c.endpoint(0).must(deployment(orderModel))
	return c
}

// Commands reach the endpoint of a secure cluster as its admin.
func (c *cluster) endpoint(node int) endpoint {
	d := endpoint{t: c.t, address: c.Nodes[node%len(c.Nodes)].HTTP}
	if c.Admin.Token != "" {
		d.login = []string{"MILLRACE_CA=" + c.Admin.CA, "MILLRACE_TOKEN=" + c.Admin.Token}
	}
	return d
}

func (c *cluster) log(n *localcluster.Node) []byte {
	log, err := os.ReadFile(n.LogFile)
	require.NoError(c.t, err)
	return log
}

func (c *cluster) checkLogs() {
	for _, n := range c.Nodes {
		log := c.log(n)
		for _, sign := range []string{"WARNING: DATA RACE", "panic: ", "fatal error: ", bookkeeping.Message} {
			if at := bytes.Index(log, []byte(sign)); at >= 0 {
				c.t.Errorf("%s: %.6000s", n.Name, log[at:])
			}
		}
		if c.t.Failed() {
			c.t.Logf("the log of %s ends:\n%s", n.Name, log[max(0, len(log)-3000):])
		}
	}
}

// revive starts nodes by the command lines that they had, and waits until they are ready.
func (c *cluster) revive(nodes ...*localcluster.Node) {
	c.t.Helper()
	for _, n := range nodes {
		require.NoError(c.t, n.Start())
	}
	for _, n := range nodes {
		require.NoError(c.t, n.WaitReady(boundedContext(c.t)))
	}
}

// killAll freezes every node first, so that none gets to see another die.
func (c *cluster) killAll() {
	for _, n := range c.Nodes {
		n.Pause()
	}
	for _, n := range c.Nodes {
		n.Kill()
	}
}

// groups returns the replicas of each shard, and of the catalog.
func groups(picture rest.Cluster) map[uint64][]uint64 {
	all := map[uint64][]uint64{picture.CatalogGroup: picture.CatalogReplicas}
	for _, shard := range picture.Shards {
		all[shard.ID] = shard.Replicas
	}
	return all
}

// digests waits for each group's replicas to stand at one index, and requires
// that they are then alike.
func (c *cluster) digests() map[uint64]rest.Digest {
	c.t.Helper()
	picture := c.endpoint(0).cluster()
	all := map[uint64]rest.Digest{}
	for group, replicas := range groups(picture) {
		var seen []rest.Digest
		await(c.t, fmt.Sprintf("the replicas of shard %d have applied the same index", group), func() bool {
			seen = nil
			for _, id := range replicas {
				n := picture.Nodes[slices.IndexFunc(picture.Nodes, func(n rest.Node) bool { return n.ID == id })]
				seen = append(seen, read[rest.Digest](endpoint{t: c.t, address: n.Address}, "/api/v1/shards/%d/digest", group))
			}
			return !slices.ContainsFunc(seen, func(d rest.Digest) bool { return d.Applied != seen[0].Applied })
		})
		require.Len(c.t, slices.Compact(seen), 1, "the replicas of shard %d differ", group)
		all[group] = seen[0]
	}
	return all
}
