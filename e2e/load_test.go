package e2e

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/gateway/rest"
)

const (
	customers, packers = 16, 8
	// think keeps the number of orders to audit from growing with the machine's speed.
	think = 40 * time.Millisecond
)

// A load places, packs and pays orders through the Go client, and remembers what was acknowledged.
type load struct {
	*cluster
	client  *client.Client
	closing atomic.Bool
	placing sync.WaitGroup

	mu sync.Mutex
	// acknowledged has the request ids that each instance's journal must show.
	acknowledged map[rest.Key][]string
	writes       int
}

func (c *cluster) load() *load {
	dialed, err := client.Dial(c.GRPCAddresses())
	require.NoError(c.t, err)
	l := &load{cluster: c, client: dialed, acknowledged: map[rest.Key][]string{}}
	var packing sync.WaitGroup
	c.t.Cleanup(func() {
		l.placing.Wait()
		packing.Wait()
		require.NoError(c.t, dialed.Close())
	})
	ctx := c.t.Context()
	for range customers {
		l.placing.Go(func() {
			for !l.closing.Load() && l.place(ctx) {
				time.Sleep(think)
			}
		})
	}
	for range packers {
		packing.Go(func() {
			for ctx.Err() == nil {
				l.pack(ctx)
			}
		})
	}
	return l
}

// note reports whether a write was acknowledged. The client retries, so only the test's end may prevent that.
func (l *load) note(key int64, requestID string, err error) bool {
	if l.t.Context().Err() != nil || !assert.NoError(l.t, err) {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.acknowledged[rest.Key(key)] = append(l.acknowledged[rest.Key(key)], requestID)
	l.writes++
	return true
}

func (l *load) place(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, hangTimeout)
	defer cancel()
	o := order{ref: rand.Text(), queue: "load"}
	started, err := l.client.Start(ctx, client.StartRequest{ProcessID: "order", Variables: o.variables(), RequestID: "start-" + o.ref})
	if !l.note(started.InstanceKey, "start-"+o.ref, err) {
		return false
	}
	_, err = l.client.Publish(ctx, client.PublishRequest{
		Name: "paid", CorrelationKey: o.ref, TimeToLive: time.Hour, Variables: object{"price": 2}, RequestID: "pay-" + o.ref,
	})
	return l.note(started.InstanceKey, "pay-"+o.ref, err)
}

func (l *load) pack(ctx context.Context) {
	jobs, _ := l.client.ActivateJobs(ctx, client.ActivateJobsRequest{Type: "load", Timeout: 3 * time.Second, MaxJobs: 8, RequestTimeout: time.Second})
	for _, job := range jobs {
		id := "pack-" + rand.Text()
		err := l.client.CompleteJob(ctx, client.CompleteJobRequest{JobKey: job.Key, RequestID: id})
		if client.CodeOf(err) != client.CodeNotFound { // Another packer was first.
			l.note(job.InstanceKey, id, err)
		}
	}
}

// advance returns once some more writes have been acknowledged.
func (l *load) advance(writes int) {
	l.t.Helper()
	count := func() int {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.writes
	}
	goal := count() + writes
	await(l.t, fmt.Sprint(writes, " more writes are acknowledged"), func() bool { return count() >= goal })
}

// audit ends the load. It requires that there are no other instances than those
// acknowledged, that each completes with each of its writes once, and that the replicas agree.
func (l *load) audit() {
	l.t.Helper()
	l.closing.Store(true)
	l.placing.Wait()
	var all map[rest.Key][]string
	await(l.t, "every order has been packed", func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		all = maps.Clone(l.acknowledged)
		return l.writes >= 3*len(all)
	})
	keys := slices.Sorted(maps.Keys(all))
	require.Equal(l.t, keys, l.endpoint(0).census())
	var auditors sync.WaitGroup
	for part := range slices.Chunk(keys, 1+len(keys)/customers) {
		auditors.Go(func() {
			l.t.Run("audit", func(t *testing.T) {
				for i, key := range part {
					requireWrites(endpoint{t: t, address: l.endpoint(i).address}, key, all[key])
				}
			})
		})
	}
	auditors.Wait()
	l.digests()
}

func requireWrites(d endpoint, key rest.Key, requestIDs []string) {
	d.awaitState(key, "COMPLETED")
	var shown []string
	for _, e := range requireFolds(d, key) {
		if e.RequestID != "" {
			shown = append(shown, e.RequestID)
		}
	}
	require.ElementsMatch(d.t, requestIDs, shown, "instance %d", key)
}
