package client_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// A pacedNode answers after a delay. While it is frozen, it reads nothing.
type pacedNode struct {
	delay, seen atomic.Int64
	refuses     atomic.Bool
	thaw        atomic.Pointer[chan struct{}]
}

func (n *pacedNode) submit(_ context.Context, _ *api.Request, done func(*api.Response)) {
	if thaw := n.thaw.Load(); thaw != nil {
		<-*thaw
	}
	n.seen.Add(1)
	if n.refuses.Load() {
		done(api.Failure(api.Code_RESOURCE_EXHAUSTED, "busy"))
		return
	}
	time.AfterFunc(time.Duration(n.delay.Load()), func() { done(new(api.Response)) })
}

func (n *pacedNode) freeze(d time.Duration) {
	thaw := make(chan struct{})
	n.thaw.Store(&thaw)
	time.AfterFunc(d, func() { close(thaw) })
}

func pacedCluster(t *testing.T, delay time.Duration, opts ...client.Option) (*testCluster, []*pacedNode) {
	nodes := []*pacedNode{{}, {}, {}}
	var backends []api.Backend
	for _, n := range nodes {
		n.delay.Store(int64(delay))
		backends = append(backends, gatewaytest.Func(n.submit))
	}
	return newCluster(t, backends, opts...), nodes
}

// offer starts 500 instances a second, and returns the longest that one took, by synctest's clock.
func (c *testCluster) offer(t *testing.T, d time.Duration) (longest time.Duration) {
	var calls sync.WaitGroup
	var mu sync.Mutex
	for range d / (2 * time.Millisecond) {
		calls.Go(func() {
			began := time.Now()
			_, err := c.Start(t.Context(), shipment)
			assert.NoError(t, err)
			mu.Lock()
			defer mu.Unlock()
			longest = max(longest, time.Since(began))
		})
		time.Sleep(2 * time.Millisecond)
	}
	calls.Wait()
	return longest
}

func TestANodeGetsFewCallsForAsLongAsItIsSlowOrRefuses(t *testing.T) {
	for name, impair := range map[string]func(*pacedNode){
		"slow":     func(n *pacedNode) { n.delay.Store(int64(45 * time.Millisecond)) },
		"refusing": func(n *pacedNode) { n.refuses.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, nodes := pacedCluster(t, 20*time.Millisecond)
				callsOfFirst := func(after time.Duration) int64 {
					c.offer(t, after)
					nodes[0].seen.Store(0)
					c.offer(t, 3*time.Second)
					return nodes[0].seen.Load()
				}
				require.InDelta(t, 500, callsOfFirst(0), 5)
				impair(nodes[0])
				require.Less(t, callsOfFirst(3*time.Second), int64(75))
				nodes[0].delay.Store(int64(20 * time.Millisecond))
				nodes[0].refuses.Store(false)
				require.InDelta(t, 500, callsOfFirst(8*time.Second), 50)
			})
		})
	}
}

func TestTheCallsOfASilentNodeAreSoonRepeatedThroughAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, nodes := pacedCluster(t, 10*time.Millisecond)
		c.offer(t, time.Second)
		nodes[0].freeze(3 * time.Second)
		require.Less(t, c.offer(t, 4*time.Second), 150*time.Millisecond)
	})
}

func TestASilentNodeIsLeftWhicheverOthersAreSilentToo(t *testing.T) {
	for sound := range 3 {
		// A call that has left the first may come to the second just as that freezes.
		for apart := time.Duration(0); apart <= 200*time.Millisecond; apart += 25 * time.Millisecond {
			synctest.Test(t, func(t *testing.T) {
				c, nodes := pacedCluster(t, 10*time.Millisecond)
				c.offer(t, 100*time.Millisecond)
				nodes[(sound+1)%3].freeze(time.Second)
				time.AfterFunc(apart, func() { nodes[(sound+2)%3].freeze(time.Second) })
				require.Less(t, c.offer(t, 1300*time.Millisecond), 500*time.Millisecond)
			})
		}
	}
}

func publishBriefly(ctx context.Context, c *testCluster) error {
	_, err := c.Publish(ctx, client.PublishRequest{Name: "paid"})
	return err
}

func pollOnce(ctx context.Context, c *testCluster) error {
	_, err := c.ActivateJobs(ctx, client.ActivateJobsRequest{Type: "work", Timeout: time.Minute, MaxJobs: 1, RequestTimeout: -1})
	return err
}

func TestAMessageWithoutATimeToLiveIsSoonRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, nodes := pacedCluster(t, 0)
		nodes[0].freeze(time.Second)
		began := time.Now()
		for range nodes {
			require.NoError(t, publishBriefly(t.Context(), c))
		}
		require.Less(t, time.Since(began), 150*time.Millisecond)
	})
}

func TestNoCallIsRepeatedUnlessOneNodeAloneIsSilent(t *testing.T) {
	for name, impair := range map[string]func([]*pacedNode){
		"its shard is slow": func(nodes []*pacedNode) { nodes[0].delay.Store(int64(2 * time.Second)) },
		"all are silent": func(nodes []*pacedNode) {
			for _, n := range nodes {
				n.freeze(2 * time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, nodes := pacedCluster(t, 10*time.Millisecond)
				impair(nodes)
				c.offer(t, time.Second)
				require.EqualValues(t, 500, nodes[0].seen.Load()+nodes[1].seen.Load()+nodes[2].seen.Load())
			})
		})
	}
}

func TestCallsThatAreUnsafeToRepeatWaitForASilentNode(t *testing.T) {
	for name, test := range map[string]struct {
		opts []client.Option
		call func(context.Context, *testCluster) error
	}{
		"a poll": {nil, pollOnce},
		"without retries": {[]client.Option{client.WithoutRetries()}, func(ctx context.Context, c *testCluster) error {
			_, err := c.Start(ctx, shipment)
			return err
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, nodes := pacedCluster(t, 0, test.opts...)
				nodes[0].freeze(2 * time.Second)
				for range nodes {
					require.NoError(t, test.call(t.Context(), c))
				}
				time.Sleep(3 * time.Second)
				for _, n := range nodes {
					require.EqualValues(t, 1, n.seen.Load())
				}
			})
		})
	}
}

// callsAfter returns how many calls each node gets in a second, once the client has had time to notice a change.
func (c *testCluster) callsAfter(t *testing.T, nodes []*pacedNode) (calls []int64) {
	c.offer(t, 300*time.Millisecond)
	for _, n := range nodes {
		n.seen.Store(0)
	}
	c.offer(t, time.Second)
	for _, n := range nodes {
		calls = append(calls, n.seen.Load())
	}
	return calls
}

func TestANodeThatIsNotReadyGetsNoCallsUnlessMostAreNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, nodes := pacedCluster(t, 5*time.Millisecond)
		c.streams[0].SetFitness(false, 0)
		require.Zero(t, c.callsAfter(t, nodes)[0])
		c.streams[1].SetFitness(false, 0)
		require.InDeltaSlice(t, []int{167, 167, 167}, c.callsAfter(t, nodes), 20)
		c.streams[0].SetFitness(true, 0)
		require.Zero(t, c.callsAfter(t, nodes)[1])
		c.streams[1].SetFitness(true, 0)
		require.InDeltaSlice(t, []int{167, 167, 167}, c.callsAfter(t, nodes), 20)
	})
}

func TestANodeThatAnnouncesItsStopHasNothingToRefuse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, nodes := pacedCluster(t, 5*time.Millisecond, client.WithoutRetries())
		c.offer(t, time.Second)
		c.streams[0].AnnounceStop()
		time.AfterFunc(100*time.Millisecond, c.streams[0].Drain)
		require.Zero(t, c.callsAfter(t, nodes)[0])
	})
}

func TestOnlyAFullNodeGetsFewerCallsForItsLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, nodes := pacedCluster(t, 5*time.Millisecond)
		for i, load := range []float64{0.75, 0.2, 0.2} {
			c.streams[i].SetFitness(true, load)
		}
		require.InDeltaSlice(t, []int{167, 167, 167}, c.callsAfter(t, nodes), 20)
		for i, load := range []float64{0.99, 0.7, 0.7} {
			c.streams[i].SetFitness(true, load)
		}
		require.Less(t, c.callsAfter(t, nodes)[0], int64(80))
	})
}
