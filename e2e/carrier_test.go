package e2e

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

// carrierTolerates is the most calls in any second. The limit is 50.
const carrierTolerates = 55

// A carrier notes when it is called for each customer's parcels.
type carrier struct {
	mu    sync.Mutex
	calls []time.Time
	of    map[string][]time.Time
	// busiest is the most calls in any second so far.
	busiest int
}

func (c *carrier) book(customer string) (accepted bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	c.calls = append(c.calls, now)
	c.of[customer] = append(c.of[customer], now)
	first, _ := slices.BinarySearchFunc(c.calls, now.Add(-time.Second), time.Time.Compare)
	c.busiest = max(c.busiest, len(c.calls)-first)
	return len(c.calls)-first <= carrierTolerates
}

func (c *carrier) callsOf(customer string) []time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.of[customer])
}

// work does not pace itself, and raises an incident for each call that the carrier refuses.
func (c *carrier) work(ctx context.Context, d endpoint) {
	var results sync.WaitGroup
	defer results.Wait()
	for ctx.Err() == nil {
		var got struct {
			Jobs []struct {
				JobKey    rest.Key
				Variables struct{ Customer string }
			}
		}
		r := d.try(post(object{"type": "book", "timeout": 60_000, "maxJobsToActivate": 32, "requestTimeout": 1000}, "/v2/jobs/activation"))
		if r.status != http.StatusOK || json.Unmarshal([]byte(r.body), &got) != nil {
			time.Sleep(100 * time.Millisecond)
		}
		for _, job := range got.Jobs {
			result := completion(job.JobKey)
			if !c.book(job.Variables.Customer) {
				result = post(object{"retries": 0}, "/v2/jobs/%d/failure", job.JobKey)
			}
			results.Go(func() { d.send(result) })
		}
	}
}

func queueParcels(d endpoint, parcels, priority int, customer string) {
	var clients sync.WaitGroup
	for range 10 {
		clients.Go(func() {
			for range parcels / 10 {
				r := d.send(post(object{"processDefinitionId": "parcel", "variables": object{"priority": priority, "customer": customer}}, "/v2/process-instances"))
				assert.Equal(d.t, http.StatusOK, r.status, r.body)
			}
		})
	}
	clients.Wait()
}

// leaderOfKey returns the index of the node that leads the shard of a key.
func (c *cluster) leaderOfKey(key rest.Key) int {
	shards := c.endpoint(0).cluster().Shards
	leader := shards[slices.IndexFunc(shards, func(s rest.Shard) bool { return s.FirstKey <= key && key <= s.LastKey })].Leader
	require.NotNil(c.t, leader)
	for n := range c.Nodes {
		if c.endpoint(n).cluster().Self == *leader {
			return n
		}
	}
	panic("no node has the leader's id")
}

// One customer has queued 3,000 parcels. Then come 50 of a small customer and 50 premium ones, before and after the failover.
func TestACarriersLimitHoldsOnNineNodesWithUrgentParcelsFirst(t *testing.T) {
	c := launch(t, localcluster.Config{Nodes: 9, Binary: *flowBinary, Flags: []string{"--cores", "1"}})
	d := c.endpoint(0)
	d.deploySketch("parcel", "book: serviceTask; job book; priority =priority; fairness =customer\nstart -> book -> end")
	d.must(write("PUT", object{"perSecond": 50}, "/api/v1/job-limits/book"))
	queueParcels(d, 3000, 0, "big")
	// A business id has the same slot as a job type of that name, whose shard keeps the count.
	owner := c.leaderOfKey(d.startAs("parcel", "book", object{"priority": 0, "customer": "big"}))
	d = c.endpoint(owner + 1)

	calls := &carrier{of: map[string][]time.Time{}}
	ctx, stop := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stop()
	for n := range 5 {
		workers.Go(func() { calls.work(ctx, c.endpoint(owner+1+n)) })
	}
	mustFlow := func(when string) {
		const span = 10 * time.Second
		before := len(calls.callsOf("big"))
		await(t, "jobs are handed out", func() bool { return len(calls.callsOf("big")) > before+100 })
		before = len(calls.callsOf("big"))
		began := time.Now()
		queueParcels(d, 50, 0, "small "+when)
		queueParcels(d, 50, 10, "premium "+when)
		time.Sleep(time.Until(began.Add(span)))
		small := calls.callsOf("small " + when)
		premium := calls.callsOf("premium " + when)
		mean := float64(len(calls.callsOf("big"))-before+len(small)+len(premium)) / time.Since(began).Seconds()
		require.Len(t, small, 50)
		require.Len(t, premium, 50)
		t.Logf("%s the failover: %.1f a second, the last premium parcel after %s, the last small one after %s", when, mean, premium[49].Sub(began), small[49].Sub(began))
		assert.Greater(t, mean, 45.0)
		assert.Less(t, premium[49].Sub(began), 2*time.Second)
		assert.Less(t, small[49].Sub(began), 5*time.Second)
	}
	mustFlow("before")
	c.Nodes[owner].Kill()
	mustFlow("after")
	stop()
	workers.Wait()
	t.Logf("the busiest second had %d calls", calls.busiest)
	assert.LessOrEqual(t, calls.busiest, carrierTolerates)
	assert.Empty(t, answer[struct{ Items []object }](d, post(object{}, "/v2/incidents/search")).Items)
}
