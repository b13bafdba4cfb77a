package e2e

import (
	"flag"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

var flowBinary = flag.String("flow-binary", "", "the program that the tests of the carrier and the noisy tenant run, such as an earlier release")

func (c *cluster) sumOf(series string) (sum float64) {
	for n := range c.Nodes {
		sum += c.endpoint(n).series()[series]
	}
	return sum
}

// flood has some callers repeat a request without a pause. Each must be taken, or refused because of the quota in words.
// It ends once they have been ahead of the quota for the span, which counts each tenth of a second that had a refusal.
// So the time in which a slow machine offers less than the quota only makes it longer.
func (c *cluster) flood(callers int, span time.Duration, quota string, next func() request) (taken, refused int64, took time.Duration) {
	const tenth = 100 * time.Millisecond
	var takes, refusals, lastTenth, tenthsAhead atomic.Int64
	var group sync.WaitGroup
	began := time.Now()
	lastTenth.Store(-1)
	for n := range callers {
		group.Go(func() {
			for tenthsAhead.Load() <= int64(span/tenth) && time.Since(began) < hangTimeout {
				switch r := c.endpoint(n).try(next()); {
				case r.status == http.StatusOK:
					takes.Add(1)
				case strings.Contains(r.body, "has used up its quota of "+quota):
					refusals.Add(1)
					now := int64(time.Since(began) / tenth)
					if last := lastTenth.Load(); now > last && lastTenth.CompareAndSwap(last, now) {
						tenthsAhead.Add(1)
					}
				default:
					assert.False(c.t, r.final(), r.body)
				}
			}
		})
	}
	group.Wait()
	assert.Greater(c.t, tenthsAhead.Load(), int64(span/tenth), "the quota has refused too seldom")
	return takes.Load(), refusals.Load(), time.Since(began)
}

// awaitQuotas returns once every shard's leader enforces the catalog's quotas. A node catches up with the catalog before it
// lists them. A leader adopts them at its next tick, which is also what arms a timer, so each shard must then fire one.
func (c *cluster) awaitQuotas() {
	for n := range c.Nodes {
		c.endpoint(n).must(get("/api/v1/quotas"))
	}
	d := c.endpoint(0)
	d.must(deployment(string(bpmntest.Sketch("tick", "doze: intermediateCatchEvent; duration PT1S\nstart -> doze -> end"))))
	var timers []rest.Key
	for shards := d.cluster().Shards; len(shards) > 0; {
		key := decode[rest.Started](c.t, d.must(post(object{"processDefinitionId": "tick"}, "/v2/process-instances")).body).ProcessInstanceKey
		timers = append(timers, key)
		shards = slices.DeleteFunc(shards, func(s rest.Shard) bool { return s.FirstKey <= key && key <= s.LastKey })
	}
	for _, key := range timers {
		await(c.t, "a timer has fired", func() bool {
			return slices.ContainsFunc(d.journal(key), func(e rest.Event) bool { return e.Type == "INSTANCE_COMPLETED" })
		})
	}
}

// The tenant bulk floods a cluster in three ways, while retail must get all its starts.
func TestANoisyTenantIsHeldToItsQuota(t *testing.T) {
	c := launch(t, localcluster.Config{Nodes: 3, Binary: *flowBinary})
	d := c.endpoint(0)
	model := filepath.Join(t.TempDir(), "shipment.bpmn")
	require.NoError(t, os.WriteFile(model, bpmntest.Sketch("shipment", "book: serviceTask; job book\nstart -> book -> end"), 0o600))
	for _, tenant := range []string{"bulk", "retail"} {
		d.must(post(object{"tenantId": tenant}, "/v2/tenants"))
		d.run("deploy", model, "--tenant", tenant)
	}
	start := func(tenant string, bytes int) func() request {
		body := object{"processDefinitionId": "shipment", "tenantId": tenant, "variables": object{"scan": strings.Repeat("x", bytes)}}
		return func() request { return post(body, "/v2/process-instances") }
	}
	besideRetail := func(flags []string, flood func()) {
		d.run(append([]string{"quotas", "set", "bulk"}, flags...)...)
		c.awaitQuotas()
		var group sync.WaitGroup
		group.Go(flood)
		for range 100 {
			r := d.send(start("retail", 0)())
			assert.Equal(t, http.StatusOK, r.status, r.body)
			time.Sleep(20 * time.Millisecond)
		}
		group.Wait()
	}
	shards := int64(len(d.cluster().Shards))

	besideRetail([]string{"--starts-per-second", "200"}, func() {
		taken, refused, took := c.flood(16, 5*time.Second, "200 starts a second", start("bulk", 0))
		t.Logf("starts: %d taken and %d refused in %s", taken, refused, took)
		assert.LessOrEqual(t, taken, int64(200*(took.Seconds()+1))+11*shards)
		assert.Greater(t, taken, int64(200*4))
		assert.Positive(t, refused)
	})

	// What a second of starts brings can come on top of the quota.
	besideRetail([]string{"--stored-bytes", "20MB", "--starts-per-second", "200"}, func() {
		taken, _, took := c.flood(16, 8*time.Second, "", start("bulk", 30_000))
		t.Logf("bytes: %d instances of 30 kB taken in %s", taken, took)
		assert.InDelta(t, 20e6, taken*30_000, 200*30_000)
		assert.Contains(t, d.try(start("bulk", 0)()).body, "has used up its quota of 20000000 stored bytes")
	})
	assert.InDelta(t, 24e6, c.sumOf(`millrace_tenant_stored_bytes{tenant="bulk"}`), 4e6)

	besideRetail([]string{"--search-millis-per-second", "20"}, func() {
		filter := object{"value": object{"$like": "*nobody*"}, "tenantId": "bulk"}
		taken, refused, took := c.flood(4, 8*time.Second, "20 ms of searching a second", func() request { return post(object{"filter": filter}, "/v2/variables/search") })
		t.Logf("searches: %d taken and %d refused in %s", taken, refused, took)
		assert.Positive(t, refused)
	})
	// The quota allows 0.36 s with its burst, and the searches that were admitted last run to their ends.
	searched := c.sumOf(`millrace_tenant_search_seconds_total{tenant="bulk"}`)
	t.Logf("searches: %.2f s of the shards' time", searched)
	assert.InDelta(t, 0.6, searched, 0.4)
	assert.Zero(t, c.sumOf(`millrace_tenant_refusals_total{quota="starts",tenant="retail"}`))
	assert.Positive(t, c.sumOf(`millrace_tenant_refusals_total{quota="starts",tenant="bulk"}`))
	assert.GreaterOrEqual(t, c.sumOf(`millrace_tenant_starts_total{tenant="retail"}`), 300.0)

	require.Regexp(t, `bulk +20 ms of searching a second`, d.run("quotas"))
	require.Contains(t, d.run("audit"), "200 starts a second")
	require.Contains(t, d.refuses("quotas", "set", "bulk", "--starts-per-second", "-1"), "startsPerSecond is -1")
	d.run("quotas", "remove", "bulk")
	require.NotContains(t, d.run("quotas"), "bulk")
}
