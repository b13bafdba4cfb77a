package e2e

import (
	"flag"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
func (c *cluster) flood(callers int, span time.Duration, quota string, next func() request) (taken, refused int64) {
	var takes, refusals atomic.Int64
	var group sync.WaitGroup
	end := time.Now().Add(span)
	for n := range callers {
		group.Go(func() {
			for time.Now().Before(end) {
				switch r := c.endpoint(n).try(next()); {
				case r.status == http.StatusOK:
					takes.Add(1)
				case strings.Contains(r.body, "has used up its quota of "+quota):
					refusals.Add(1)
				default:
					assert.False(c.t, r.final(), r.body)
				}
			}
		})
	}
	group.Wait()
	return takes.Load(), refusals.Load()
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
		if output, err := d.command(append([]string{"quotas", "set", "bulk"}, flags...)); assert.NoError(t, err, output) {
			time.Sleep(time.Second) // Every node hears of it.
		}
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
		taken, refused := c.flood(16, 5*time.Second, "200 starts a second", start("bulk", 0))
		t.Logf("starts: %d taken and %d refused in 5 s", taken, refused)
		assert.LessOrEqual(t, taken, 200*6+11*shards)
		assert.Greater(t, taken, int64(200*4))
		assert.Positive(t, refused)
	})

	// What a second of starts brings can come on top of the quota.
	besideRetail([]string{"--stored-bytes", "20MB", "--starts-per-second", "200"}, func() {
		taken, _ := c.flood(16, 8*time.Second, "", start("bulk", 30_000))
		t.Logf("bytes: %d instances of 30 kB taken in 8 s", taken)
		assert.InDelta(t, 20e6, taken*30_000, 200*30_000)
		assert.Contains(t, d.try(start("bulk", 0)()).body, "has used up its quota of 20000000 stored bytes")
	})
	assert.InDelta(t, 24e6, c.sumOf(`millrace_tenant_stored_bytes{tenant="bulk"}`), 4e6)

	besideRetail([]string{"--search-millis-per-second", "20"}, func() {
		filter := object{"value": object{"$like": "*nobody*"}, "tenantId": "bulk"}
		taken, refused := c.flood(4, 8*time.Second, "20 ms of searching a second", func() request { return post(object{"filter": filter}, "/v2/variables/search") })
		t.Logf("searches: %d taken and %d refused in 8 s", taken, refused)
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
