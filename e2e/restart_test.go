package e2e

import (
	"context"
	"crypto/rand"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

// roll stops and starts nodes in turn, as an operator would, and calls between while each is down.
func (l *load) roll(nodes []*localcluster.Node, between func()) {
	l.t.Helper()
	defer l.neverInDoubt()()
	for _, n := range nodes {
		l.advance(100)
		require.NoError(l.t, n.Stop())
		between()
		l.advance(100)
		l.revive(n)
	}
	l.advance(100)
}

// neverInDoubt has callers that do not retry, until stop is called. A node that is
// stopping may turn them away, but must not leave one without an answer.
func (c *cluster) neverInDoubt() (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	once, err := client.Dial(c.GRPCAddresses(), client.WithoutRetries(), client.WithAttemptTimeout(hangTimeout))
	require.NoError(c.t, err)
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			for ctx.Err() == nil {
				_, err := once.Publish(context.Background(), client.PublishRequest{Name: "nobody listens", CorrelationKey: rand.Text()})
				assert.NotEqual(c.t, client.Unknown, client.OutcomeOf(err), "%v", err)
				time.Sleep(time.Millisecond)
			}
		})
	}
	return func() {
		cancel()
		callers.Wait()
		require.NoError(c.t, once.Close())
	}
}

func TestAStoppingNodeAnswersItsWaitingWorkers(t *testing.T) {
	t.Parallel()
	c := found(t, 1)
	answered := make(chan response)
	go func() {
		answered <- c.endpoint(0).try(post(object{"type": "none", "timeout": 1, "maxJobsToActivate": 1, "requestTimeout": 60_000}, "/v2/jobs/activation"))
	}()
	await(t, "the poll has reached the node", func() bool {
		return strings.Contains(c.endpoint(0).must(get("/debug/pprof/goroutine?debug=1")).body, "rest.route.serve")
	})
	require.NoError(t, c.Nodes[0].Stop())
	require.JSONEq(t, `{"jobs": []}`, (<-answered).body)
}

func TestARollingRestartLeavesNobodyInDoubt(t *testing.T) {
	t.Parallel()
	l := found(t, 3).load()
	l.roll(l.Nodes, func() {})
	l.audit()
}
