package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

// A runbook has the blocks of commands in one section of the page that have yet to be run.
type runbook struct {
	t      *testing.T
	blocks []string
	env    []string
}

func openRunbook(t *testing.T, title string) *runbook {
	page, err := os.ReadFile("../docs/runbooks.md")
	require.NoError(t, err)
	_, section, found := strings.Cut(string(page), "\n## "+title+"\n")
	require.True(t, found)
	section, _, _ = strings.Cut(section, "\n## ")
	b := &runbook{t: t, env: []string{"PATH=" + filepath.Dir(binary) + ":" + os.Getenv("PATH")}}
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1) {
		b.blocks = append(b.blocks, block[1])
	}
	t.Cleanup(func() { require.Empty(t, b.blocks, "some commands were not run") })
	return b
}

func (b *runbook) set(name string, value any) { b.env = append(b.env, fmt.Sprint(name, "=", value)) }

func (b *runbook) take() string {
	block := b.blocks[0]
	b.blocks = b.blocks[1:]
	return block
}

// run returns the output of the next block.
func (b *runbook) run(d endpoint) string {
	b.t.Helper()
	cmd := exec.CommandContext(boundedContext(b.t), "bash", "-euo", "pipefail", "-c", b.take())
	cmd.Env = slices.Concat(os.Environ(), b.env, []string{"MILLRACE_ADDRESS=" + d.address})
	output, err := cmd.CombinedOutput()
	require.NoError(b.t, err, "%s", output)
	return string(output)
}

// startNodes runs the next block for each node of a new cluster.
func (b *runbook) startNodes(count int, flags ...string) *cluster {
	return launch(b.t, b.nodes(count, flags...))
}

func (b *runbook) nodes(count int, flags ...string) localcluster.Config {
	script := filepath.Join(b.t.TempDir(), "node")
	require.NoError(b.t, os.WriteFile(script, []byte("#!/bin/bash\nFLAGS=${*:2}\nexec "+b.take()), 0o700))
	return localcluster.Config{Nodes: count, Binary: script, Env: b.env, Flags: flags}
}

// foundInZones returns six nodes in some zones, and some orders that wait for their jobs.
func foundInZones(t *testing.T, zones int) (*cluster, map[rest.Key]order) {
	c := launch(t, localcluster.Config{Nodes: 6, Prepare: func(n *localcluster.Node) error {
		n.Flags = []string{"--cores", "1", "--zone", fmt.Sprint("z", n.Index%zones)}
		return nil
	}})
	c.endpoint(0).must(deployment(orderModel))
	return c, c.endpoint(0).startOrders()
}

func (d endpoint) startOrders() map[rest.Key]order {
	orders := map[rest.Key]order{}
	for i := range 12 {
		o := order{ref: fmt.Sprint("o-", i)}
		orders[d.start(o)] = o
	}
	return orders
}

func (d endpoint) finishOrders(orders map[rest.Key]order) {
	for key, o := range orders {
		d.finish(key, o)
	}
}

// loseZone kills a zone's nodes, and returns their ids and a node that is left.
func (c *cluster) loseZone(zone string) (ids []string, left endpoint) {
	c.digests() // Every replica has all writes.
	for _, member := range c.endpoint(0).cluster().Nodes {
		n := c.Nodes[slices.IndexFunc(c.Nodes, func(n *localcluster.Node) bool { return n.HTTP == member.Address })]
		if member.Zone == zone {
			n.Kill()
			ids = append(ids, fmt.Sprint(member.ID))
		} else {
			left = c.endpoint(n.Index)
		}
	}
	return ids, left
}

func (d endpoint) awaitLeaders() {
	await(d.t, "every shard has a leader", func() bool {
		return !slices.ContainsFunc(d.cluster().Shards, func(s rest.Shard) bool { return s.Leader == nil })
	})
}

func (d endpoint) awaitThreeReplicasOutside(zone string) {
	await(d.t, "every group has three replicas again", func() bool {
		picture := d.cluster()
		for _, replicas := range groups(picture) {
			isLost := func(n rest.Node) bool { return n.Zone == zone && slices.Contains(replicas, n.ID) }
			if len(replicas) != 3 || slices.ContainsFunc(picture.Nodes, isLost) {
				return false
			}
		}
		return true
	})
}

func TestTheRunbookForALostZone(t *testing.T) {
	t.Parallel()
	b := openRunbook(t, "A zone is lost")
	c, orders := foundInZones(t, 3)
	require.NotContains(t, c.endpoint(0).run("status"), "Warning")
	dead, d := c.loseZone("z0")
	d.awaitLeaders()
	require.Regexp(t, `(?s)z0 +UNREACHABLE.*the loss of zone "z1" would stop 6 of 6 shards and the catalog`, b.run(d))
	b.set("DEAD", strings.Join(dead, " "))
	b.run(d)
	d.awaitThreeReplicasOutside("z0")
	d.finishOrders(orders)
}

func TestTheRunbookForHalfOfACluster(t *testing.T) {
	t.Parallel()
	b := openRunbook(t, "Half of a cluster is lost")
	c, orders := foundInZones(t, 2)
	risks := c.endpoint(0).cluster().ZoneRisks
	zone := risks[slices.IndexFunc(risks, func(r rest.ZoneRisk) bool { return r.Catalog })].Zone
	gone, d := c.loseZone(zone)
	require.Regexp(t, "(?s)The catalog has no quorum.*--gone "+strings.Join(gone, ","), b.run(d))
	require.Contains(t, d.refuses("recover", "--accept-data-loss", "--gone", "1,2,3,4,5,6"), "nothing was done")
	b.set("GONE", strings.Join(gone, ","))
	require.Contains(t, b.run(d), "Those that have a replica go on")
	d.finishOrders(orders)
	d.must(deployment(orderModel + "<!-- 2 -->"))
	d.awaitThreeReplicasOutside(zone)
}

func TestTheRunbookForAMistakenBatchOperation(t *testing.T) {
	t.Parallel()
	b := openRunbook(t, "A batch operation was a mistake")
	backups := t.TempDir()
	old := found(t, 3, "--backup-dir", backups, "--backup-every", "300ms").endpoint(0)
	orders := old.startOrders()
	old.awaitPoint(backups)
	time.Sleep(100 * time.Millisecond) // The point ends by the latest that the time may be.
	mistake := post(object{"filter": object{"processDefinitionId": "order"}}, "/v2/process-instances/cancellation")
	key := answer[rest.BatchCreated](old, mistake).BatchOperationKey
	for instance := range orders {
		old.awaitState(instance, "TERMINATED")
	}
	old.awaitPoint(backups)

	b.set("KEY", key)
	shown := b.run(old)
	b.set("STARTED", regexp.MustCompile(`\d{4}-\S+Z`).FindString(shown))
	b.set("BACKUPS", backups)
	b.set("PROCESS", "order")
	d := b.startNodes(1).endpoint(0)
	listed := b.run(d)
	for instance := range orders {
		require.Contains(t, listed, fmt.Sprint(instance))
	}
	d.finishOrders(orders)
}

func TestTheLeadersMoveToTheZoneThatIsNamed(t *testing.T) {
	t.Parallel()
	c := launch(t, localcluster.Config{Nodes: 3, Prepare: func(n *localcluster.Node) error {
		n.Flags = []string{"--cores", "1", "--zone", fmt.Sprint("z", n.Index), "--leader-zone", "z2"}
		return nil
	}})
	await(t, "that zone leads every shard", func() bool {
		picture := c.endpoint(0).cluster()
		wanted := picture.Nodes[slices.IndexFunc(picture.Nodes, func(n rest.Node) bool { return n.Zone == "z2" })].ID
		return !slices.ContainsFunc(picture.Shards, func(s rest.Shard) bool { return s.Leader == nil || *s.Leader != wanted })
	})
}
