package e2e

import (
	"fmt"
	"math"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

// shares returns what each node leads, in shares of the mean over so many nodes.
func shares(picture rest.Cluster, nodes int) map[uint64]float64 {
	led := map[uint64]float64{}
	for _, s := range picture.Shards {
		if s.Leader != nil {
			led[*s.Leader] += float64(s.LastKey-s.FirstKey) / math.MaxInt64 * float64(nodes)
		}
	}
	return led
}

// awaitBalance returns once the shards are at rest, led by so many nodes, none with more than 1.5 times the mean.
func (c *cluster) awaitBalance(via, nodes int) (picture rest.Cluster) {
	c.t.Helper()
	await(c.t, fmt.Sprint("the keys are balanced over ", nodes, " nodes"), func() bool {
		picture = c.endpoint(via).cluster()
		led := shares(picture, nodes)
		for _, share := range led {
			if share > 1.5 {
				return false
			}
		}
		return picture.Settled && len(led) == nodes
	})
	return picture
}

func holds(picture rest.Cluster, node uint64) bool {
	for _, replicas := range groups(picture) {
		if slices.Contains(replicas, node) {
			return true
		}
	}
	return false
}

func TestThreeNodesGrowToNineUnderLoad(t *testing.T) {
	c := launch(t, localcluster.Config{Nodes: 3, Spares: 6})
	c.endpoint(0).must(deployment(orderModel))
	l := c.load()
	l.advance(500)
	began := time.Now()
	complaints := c.watchReadiness(0, 1, 2)
	_, err := c.Grow(6)
	require.NoError(t, err)
	picture := c.awaitBalance(0, 9)
	t.Logf("%d shards after %s: %v", len(picture.Shards), time.Since(began), shares(picture, 9))
	require.Less(t, time.Since(began), time.Minute, "docs/growth.md promises a minute")
	require.Empty(t, complaints(), "established nodes stay ready during moves")
	l.advance(500)
	l.audit()
}

func TestADrainedNodeCanBeStoppedAndADeadOneIsReplaced(t *testing.T) {
	t.Parallel()
	c := found(t, 5, "--replace-after", "3s")
	l := c.load()
	l.advance(300)
	drained := c.endpoint(4).cluster().Self
	dead := c.endpoint(3).cluster().Self
	output, err := exec.CommandContext(boundedContext(t), binary, "drain", fmt.Sprint(drained), "--address", c.Nodes[0].HTTP).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.False(t, holds(c.endpoint(0).cluster(), drained))
	require.NoError(t, c.Nodes[4].Stop())

	c.Nodes[3].Kill()
	await(t, "the dead node's replicas are replaced, and the drained one has left", func() bool {
		picture := c.endpoint(0).cluster()
		return !holds(picture, dead) && len(picture.Nodes) == 4
	})
	c.awaitBalance(0, 3)
	c.Nodes = c.Nodes[:3]
	l.advance(300)
	l.audit()
}

// watchReadiness polls some nodes as a load balancer would. The result stops it, and returns what they said when they were not ready.
func (c *cluster) watchReadiness(nodes ...int) (stop func() []string) {
	var complaints []string
	var stopping atomic.Bool
	var watcher sync.WaitGroup
	endpoints := make([]endpoint, len(nodes))
	for i, node := range nodes {
		endpoints[i] = c.endpoint(node)
	}
	watcher.Go(func() {
		for ; !stopping.Load() && c.t.Context().Err() == nil; time.Sleep(5 * time.Millisecond) {
			for _, d := range endpoints {
				if resp := d.try(get("/readyz")); resp.status != http.StatusOK {
					complaints = append(complaints, d.address+": "+resp.body)
				}
			}
		}
	})
	return func() []string {
		stopping.Store(true)
		watcher.Wait()
		return slices.Compact(slices.Sorted(slices.Values(complaints)))
	}
}

func TestANewNodeReplacesADeadOneWhileTheOthersStayReady(t *testing.T) {
	c := launch(t, localcluster.Config{Nodes: 3, Spares: 1})
	c.endpoint(0).must(deployment(orderModel))
	l := c.load()
	l.advance(300)
	dead := c.endpoint(2).cluster().Self
	complaints := c.watchReadiness(0, 1)

	c.Nodes[2].Kill()
	_, err := c.Grow(1)
	require.NoError(t, err)
	await(t, "the dead node's replicas are replaced, long before its grace is over", func() bool {
		return !holds(c.endpoint(0).cluster(), dead)
	})
	c.awaitBalance(0, 3)
	l.advance(300)
	require.Empty(t, complaints())

	c.Nodes = slices.Delete(slices.Clone(c.Nodes), 2, 3)
	l.audit()
}

func TestANodeThatIsAskedToStopPassesOnItsLeads(t *testing.T) {
	t.Parallel()
	c := found(t, 3)
	leads := shares(c.awaitBalance(0, 3), 3)
	require.NotZero(t, leads[c.endpoint(0).cluster().Self])
	require.NoError(t, c.Nodes[0].Stop())
	log := string(c.log(c.Nodes[0]))
	require.Contains(t, log, `because="its node is stopping"`)
	require.Equal(t, strings.Count(log, "msg=leading"), strings.Count(log, `msg="no longer leading"`))
}
