package e2e

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/tools/bench"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

var (
	upgradeSeed      = flag.Uint64("upgrade-seed", 1, "the seed of the first upgrade with kills")
	upgradeRounds    = flag.Uint64("upgrade-rounds", 1, "how many seeds to try")
	upgradeResidents = flag.Int("upgrade-residents", 1000, "the main job's residents on each node")
	upgradeRate      = flag.Float64("upgrade-rate", 100, "the main job's shipments a second")
)

func forEachUpgradeSeed(t *testing.T, test func(*testing.T, *rand.Rand)) {
	for seed := *upgradeSeed; seed < *upgradeSeed+*upgradeRounds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { test(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

// upgradeWithKills gives every node this build, by a crash or a clean stop. The hand-over takes only a moment, so
// it then waits for each of its steps to show in a log, and kills random nodes a random time after that.
func (c *cluster) upgradeWithKills(random *rand.Rand) {
	for i, n := range c.Nodes {
		if random.IntN(2) == 0 {
			n.Kill()
		}
		require.NoError(c.t, n.Stop())
		n.Binary = binary
		require.NoError(c.t, n.Start())
		if i < len(c.Nodes)-1 {
			require.NoError(c.t, n.WaitReady(boundedContext(c.t)))
		}
	}
	for _, step := range []string{"preparing to hand over", "sealed for an upgrade", "handing over to the next build"} {
		await(c.t, "a node has logged: "+step, func() bool { return c.anyLogHas(step) })
		time.Sleep(time.Duration(random.IntN(60)) * time.Millisecond)
		c.crashSome(random)
	}
	time.Sleep(time.Duration(random.IntN(2000)) * time.Millisecond)
	c.crashSome(random)
	c.awaitVersion(record.ClusterVersion, c.Nodes...)
}

func (c *cluster) anyLogHas(text string) (found bool) {
	for _, n := range c.Nodes {
		found = found || bytes.Contains(c.log(n), []byte(text))
	}
	return found
}

// crashSome kills any number of nodes, most often one, and starts them again within a second.
func (c *cluster) crashSome(random *rand.Rand) {
	victims := random.Perm(len(c.Nodes))[:max(1, random.IntN(len(c.Nodes)+1))]
	for _, i := range victims {
		c.Nodes[i].Kill()
		if random.IntN(3) == 0 {
			require.NoError(c.t, os.RemoveAll(c.Nodes[i].MarkDir)) // Its machine has rebooted.
		}
	}
	for _, i := range victims {
		time.Sleep(time.Duration(random.IntN(1000/len(victims))) * time.Millisecond)
		require.NoError(c.t, c.Nodes[i].Start())
	}
}

func TestAnUpgradeSurvivesKillsAtEachStep(t *testing.T) {
	t.Parallel()
	forEachUpgradeSeed(t, func(t *testing.T, random *rand.Rand) {
		l := foundWith(t, earlierBuilds(t), 3+random.IntN(4), "--cores", "1").load()
		l.advance(100)
		l.upgradeWithKills(random)
		l.advance(300)
		l.audit()
	})
}

// An offerWatch passes on a benchmark's progress, and notices when it begins to offer its load.
type offerWatch struct {
	io.Writer
	began func()
}

func (w offerWatch) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("offering")) {
		w.began()
	}
	return w.Writer.Write(line)
}

// watchStalls reads from every shard through every node. The function that it returns ends that, and returns the longest
// time for which a shard gave no answer through any.
func (c *cluster) watchStalls() func() time.Duration {
	ctx, stop := context.WithCancel(c.t.Context())
	var readers sync.WaitGroup
	var mu sync.Mutex
	var longest time.Duration
	for _, shard := range c.endpoint(0).cluster().Shards {
		answeredAt := time.Now()
		for node := range c.Nodes {
			readers.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
					if c.endpoint(node).try(get("/api/v1/instances/%d", shard.LastKey)).final() {
						mu.Lock()
						longest = max(longest, time.Since(answeredAt))
						answeredAt = time.Now()
						mu.Unlock()
					}
				}
			})
		}
	}
	return func() time.Duration {
		stop()
		readers.Wait()
		return longest.Round(time.Millisecond)
	}
}

// upgradeUnderMainJob has the last release carry shipments, and calls upgrade meanwhile.
func upgradeUnderMainJob(t *testing.T, upgrade func(*cluster)) {
	c := launch(t, localcluster.Config{Nodes: 3, Binary: earlierBuilds(t), Flags: []string{"--cores", "1"}})
	offering := make(chan struct{})
	began := sync.OnceFunc(func() { close(offering) })
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	var report *bench.Report
	var err error
	running.Go(func() {
		defer began()
		report, err = bench.Run(t.Context(), bench.Scenarios[0], bench.Config{
			Addresses: c.HTTPAddresses(), Protocol: bench.Stream, Generators: 1, Unpinned: true, Progress: offerWatch{t.Output(), began},
			Residents: *upgradeResidents, Rate: *upgradeRate, Duration: 20*time.Second + time.Duration(*upgradeResidents)*200*time.Microsecond,
		})
	})
	<-offering
	longestStall := c.watchStalls()
	upgrade(c)
	running.Wait()
	t.Log("the longest stall of a shard was", longestStall())
	require.NoError(t, err)
	require.Zero(t, report.Wrong, "%q", report.WrongExamples)
	require.Zero(t, report.TimerEarlyCount)
	require.True(t, report.CensusTaken)
	require.Positive(t, report.Completed)
	require.Equal(t, report.Accepted, report.Completed)
	c.digests()
}

func TestAnUpgradeWithKillsUnderTheMainJobLosesNothing(t *testing.T) {
	t.Parallel()
	forEachUpgradeSeed(t, func(t *testing.T, random *rand.Rand) {
		upgradeUnderMainJob(t, func(c *cluster) { c.upgradeWithKills(random) })
	})
}

func TestACleanUpgradeUnderTheMainJobLosesNothing(t *testing.T) {
	if *upgradeRounds == 1 {
		t.Skip("`make soak` runs this for the stall that it reports")
	}
	upgradeUnderMainJob(t, func(c *cluster) {
		for _, n := range c.Nodes {
			time.Sleep(10 * time.Second) // Rows gather in memory, which the hand-over has to write.
			c.replace(n, binary, n.Flags...)
		}
		c.awaitVersion(record.ClusterVersion, c.Nodes...)
	})
}
