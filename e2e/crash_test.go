package e2e

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

func TestKillingEachNodeInTurnLosesNothing(t *testing.T) {
	t.Parallel()
	c := found(t, 3)
	l := c.load()
	for _, n := range c.Nodes {
		l.advance(300)
		n.Kill()
		l.advance(300)
		c.revive(n)
	}
	l.audit()
}

func TestKillingAllNodesLosesNothing(t *testing.T) {
	t.Parallel()
	c := found(t, 3)
	l := c.load()
	for _, reboot := range []bool{false, true} {
		l.advance(500)
		c.killAll()
		for _, n := range c.Nodes {
			if reboot {
				require.NoError(t, os.RemoveAll(n.MarkDir))
			}
		}
		c.revive(c.Nodes...)
	}
	l.advance(300)
	l.audit()
}

func TestASingleNodeIsACluster(t *testing.T) {
	t.Parallel()
	c := found(t, 1)
	require.Equal(t, []uint64{1}, c.endpoint(0).cluster().Shards[0].Replicas)
	l := c.load()
	l.advance(300)
	c.killAll()
	c.revive(c.Nodes...)
	l.advance(300)
	l.audit()
}

func TestAWipedNodeReturnsByTheSameCommandLine(t *testing.T) {
	t.Parallel()
	c := found(t, 3)
	before := c.endpoint(0).cluster()
	l := c.load()
	// The first is the founder, which must not found another cluster.
	for _, n := range c.Nodes {
		l.advance(200)
		n.Kill()
		require.NoError(t, os.RemoveAll(n.DataDir))
		c.revive(n)
	}
	l.audit()
	after := c.endpoint(0).cluster()
	require.Equal(t, before.ID, after.ID)
	require.Equal(t, before.Self, after.Self)
	require.Len(t, after.Nodes, 3)
}

func TestDigestsTellStatesApart(t *testing.T) {
	t.Parallel()
	c := found(t, 3)
	before := c.digests()
	key := c.endpoint(0).start(order{ref: "o-1"})
	after := c.digests()
	for _, shard := range c.endpoint(0).cluster().Shards {
		if shard.FirstKey <= key && key <= shard.LastKey {
			require.NotEqual(t, before[shard.ID].Digest, after[shard.ID].Digest)
		}
	}
	require.Equal(t, before[0].Digest, after[0].Digest, "the catalog heard of a start")
}

// bulky is a write that only takes up room.
func bulky(key rest.Key) request {
	var filler strings.Builder
	for filler.Len() < 200<<10 {
		filler.WriteString(rand.Text())
	}
	return write("PUT", object{"variables": object{"filler": filler.String()}}, "/v2/element-instances/%d/variables", key)
}

func (d endpoint) metric(name string) (value float64) {
	_, after, found := strings.Cut(d.must(get("/metrics")).body, "\n"+name+" ")
	require.True(d.t, found, "there is no metric %s", name)
	_, err := fmt.Sscan(after, &value)
	require.NoError(d.t, err)
	return value
}

func TestAReplicaThatFellBehindTheLogGetsASnapshot(t *testing.T) {
	t.Parallel()
	const spare = 1 << 20
	c := found(t, 3, "--test-log-spare", fmt.Sprint(spare), "--test-keep-log-for", "1ms")
	d := c.endpoint(0)
	o := order{ref: "o-1"}
	behind := c.Nodes[2]
	key := d.start(o)
	behind.Kill()
	// This is more than a leader sends ahead, which a link might still hold when the node returns.
	for range 80 {
		d.must(bulky(key))
	}
	await(t, "the others have cut their logs", func() bool {
		return max(c.endpoint(0).metric("millrace_log_bytes"), c.endpoint(1).metric("millrace_log_bytes")) <= 2*spare
	})
	journal := d.journal(key)

	c.revive(behind)
	require.True(t, bytes.Contains(c.log(behind), []byte("installing a snapshot")), "it caught up from the log")
	c.digests()
	// With another node gone, nothing is committed without the one that was behind.
	c.Nodes[0].Kill()
	require.Equal(t, journal, c.endpoint(2).journal(key))
	c.endpoint(2).finish(key, o)
}

func TestRecoverExplainsTheLossBeforeItAcceptsIt(t *testing.T) {
	t.Parallel()
	c := found(t, 3)
	o := order{ref: "o-1"}
	gone := c.Nodes[2]
	left := c.Nodes[:2]
	key := c.endpoint(0).start(o)
	goneID := c.endpoint(2).cluster().Self
	all := groups(c.endpoint(0).cluster())
	c.digests()
	require.Contains(t, c.endpoint(0).refuses("recover", "--shard", "1"), "nothing to recover")
	require.Contains(t, c.endpoint(0).refuses("recover", "--shard", "1", "--accept-data-loss"), "INVALID_STATE")

	c.killAll()
	for _, n := range left {
		require.NoError(t, os.RemoveAll(n.MarkDir))
		require.NoError(t, n.Start())
	}
	waits := func(d endpoint, shard uint64) bool {
		return strings.Contains(d.try(get("/api/v1/shards/%d/replica", shard)).body, fmt.Sprintf(`"waitsFor":[%d]`, goneID))
	}
	for shard := range all {
		await(t, "both replicas wait for the third alone", func() bool { return waits(c.endpoint(0), shard) && waits(c.endpoint(1), shard) })
	}
	require.Contains(t, c.endpoint(0).try(get("/readyz")).body, "cannot prove")
	explanation := c.endpoint(0).refuses("recover", "--shard", "1")
	require.Contains(t, explanation, gone.Peer)
	require.Contains(t, explanation, "writes to keys 1 to")
	require.Contains(t, c.endpoint(0).refuses("recover", "--shard", "0"), "deployments")
	require.True(t, waits(c.endpoint(0), 1))

	require.Contains(t, c.endpoint(0).refuses("recover"), "nothing was done")
	require.True(t, waits(c.endpoint(0), 1))

	// One shard is recovered replica by replica, and all the others by one command.
	for i := range left {
		require.Contains(t, c.endpoint(i).run("recover", "--shard", "1", "--accept-data-loss"), fmt.Sprintf("nodes [%d]", goneID))
	}
	evidence := c.endpoint(0).run("recover", "--accept-data-loss")
	for shard := range all {
		require.Equal(t, shard != 1, strings.Contains(evidence, fmt.Sprintf("Shard %d waits.", shard)), evidence)
	}
	require.Contains(t, evidence, gone.Peer+") is down")
	require.Contains(t, evidence, "Its log ends at entry")
	c.endpoint(1).finish(key, o)
	require.NoError(t, os.RemoveAll(gone.DataDir))
	c.revive(gone)
	c.digests()
}

// Four of six machines are gone for good, and the other two have rebooted. Those two hold a quorum of the catalog.
func TestRecoverGivesUpOnlyTheNodesThatAreNamedAsGone(t *testing.T) {
	t.Parallel()
	c := found(t, 6)
	picture := c.endpoint(0).cluster()
	var left []int
	var others []string
	for i := range c.Nodes {
		if id := c.endpoint(i).cluster().Self; slices.Contains(picture.CatalogReplicas, id) {
			left = append(left, i)
		} else {
			others = append(others, fmt.Sprint(id))
		}
	}
	slices.Sort(others)
	c.killAll()
	for _, i := range left[:2] {
		require.NoError(t, os.RemoveAll(c.Nodes[i].MarkDir))
		require.NoError(t, c.Nodes[i].Start())
	}
	d := c.endpoint(left[0])
	waits := func() bool { return strings.Contains(d.try(get("/api/v1/shards/0/replica")).body, `"waiting":true`) }
	await(t, "the catalog waits", waits)
	await(t, "the command finds a quorum", func() bool { return strings.Contains(d.refuses("recover"), "--gone "+strings.Join(others, ",")) })

	require.Regexp(t, `Shard \d+ (loses ALL that it holds|may lose its latest writes)`, d.refuses("recover"))
	require.Contains(t, d.refuses("recover", "--accept-data-loss", "--gone", others[0]), "name them with --gone")
	require.Contains(t, d.refuses("recover", "--accept-data-loss", "--shard", "0"), "name them with --gone")
	require.Equal(t, http.StatusBadRequest, d.send(post(nil, "/api/v1/shards/0/accept-data-loss?gone=all")).status)
	require.True(t, waits())

	d.run("recover", "--accept-data-loss", "--gone", strings.Join(others, ","))
	require.False(t, waits())
}

// Two wiped nodes have heard from the third, which then dies with the last copy of each log.
func TestRecoverSaysWhichNodeMustBeNamedAsGone(t *testing.T) {
	t.Parallel()
	c := found(t, 3)
	third := c.endpoint(2).cluster().Self
	c.killAll()
	for _, n := range c.Nodes[:2] {
		require.NoError(t, os.RemoveAll(n.DataDir))
	}
	for _, n := range c.Nodes {
		require.NoError(t, n.Start())
	}
	d := c.endpoint(0)
	bothSay := func(text string) func() bool {
		return func() bool {
			return strings.Contains(d.try(get("/readyz")).body, text) && strings.Contains(c.endpoint(1).try(get("/readyz")).body, text)
		}
	}
	await(t, "both nodes have heard from all", bothSay("has lost its data, and so have nodes"))
	c.Nodes[2].Kill()
	await(t, "both nodes miss the third", bothSay("name them with --gone"))
	await(t, "the command finds a quorum", func() bool {
		return strings.Contains(d.refuses("recover", "--accept-data-loss", "--timeout", "5s"), "the last order that failed")
	})

	d.run("recover", "--accept-data-loss", "--gone", fmt.Sprint(third), "--timeout", hangTimeout.String())
	require.NoError(t, c.Nodes[0].WaitReady(boundedContext(t)))
	d.must(deployment(orderModel))
	o := order{ref: "o-1"}
	d.finish(d.start(o), o)
}

// Each replica needs two orders, and a shard obeys the first only once the catalog has obeyed both.
func TestOneRecoverRevivesShardsThatHaveMovedAndLostEveryCopy(t *testing.T) {
	t.Parallel()
	c := launch(t, localcluster.Config{Nodes: 1, Spares: 2})
	c.endpoint(0).must(deployment(orderModel))
	_, err := c.Grow(2)
	require.NoError(t, err)
	c.awaitBalance(0, 3)
	third := fmt.Sprintf("from nodes [%d]", c.endpoint(2).cluster().Self)
	waitsForThird := func(d endpoint) bool { return strings.Contains(d.try(get("/readyz")).body, third) }
	c.killAll()
	folders, err := filepath.Glob(filepath.Join(c.Nodes[0].DataDir, "*-node-1"))
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(folders[0]))
	require.NoError(t, os.RemoveAll(c.Nodes[1].DataDir))
	require.NoError(t, c.Nodes[0].Start())
	require.NoError(t, c.Nodes[1].Start())
	d := c.endpoint(0)
	await(t, "both nodes wait for the third", func() bool {
		return waitsForThird(d) && waitsForThird(c.endpoint(1))
	})

	d.run("recover", "--accept-data-loss", "--timeout", hangTimeout.String())
	require.NoError(t, c.Nodes[0].WaitReady(boundedContext(t)))
	o := order{ref: "o-1"}
	d.finish(d.start(o), o)
}

// The wiped nodes get no processor time until the command has begun, so none of their replicas waits yet.
func TestOneRecoverIsEnoughForNodesThatAreSlowToStart(t *testing.T) {
	t.Parallel()
	c := found(t, 3)
	d := c.endpoint(2)
	o := order{ref: "o-1"}
	key := d.start(o)
	c.digests()
	c.killAll()
	wiped := c.Nodes[:2]
	for i, n := range wiped {
		require.NoError(t, os.RemoveAll(n.DataDir))
		require.NoError(t, n.Start())
		await(t, "the node listens", func() bool { return c.endpoint(i).try(get("/healthz")).status == http.StatusOK })
		n.Pause()
	}
	require.NoError(t, c.Nodes[2].Start())
	await(t, "the third node listens", func() bool { return d.try(get("/healthz")).status == http.StatusOK })
	for i, n := range wiped {
		defer time.AfterFunc(time.Duration(3+2*i)*time.Second, n.Resume).Stop()
	}

	require.NotContains(t, d.run("recover", "--accept-data-loss", "--timeout", hangTimeout.String()), ") is down")
	require.NoError(t, c.WaitReady(boundedContext(t)))
	d.finish(key, o)
}
