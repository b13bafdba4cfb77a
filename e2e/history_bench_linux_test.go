package e2e

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/examples/models"
	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

var (
	historyNodes     = flag.Int("history-nodes", 12, "the nodes of BenchmarkHistory, with one core each")
	historyInstances = flag.Int("history-instances", 4_000_000, "its instances, of which half end")
	historyQueries   = flag.Int("history-queries", 200, "how often it asks each query")
)

// A history is a cluster full of shipments, with the port indexed. Those with even numbers wait for customs. The others
// were cancelled at an incident, or have ended at a random time within 20 s, so their ends are not in the order of their starts.
type history struct {
	b     *testing.B
	nodes *localcluster.Cluster
	// They were all started between these times.
	began, loaded time.Time
	signal        int64
}

const (
	ports, incidentEvery = 200, 1000
	closedPort           = "port-20"
)

// BenchmarkHistory times searches of ended instances and statistics, and prints a row for each kind of query.
func BenchmarkHistory(b *testing.B) {
	cpus := localcluster.AllowedCPUs()
	nodes, err := localcluster.Start(localcluster.Config{Nodes: *historyNodes, Binary: binary, CPUs: cpus, Flags: []string{"--cores", "1"}})
	require.NoError(b, err)
	defer nodes.Close()
	if len(cpus) > *historyNodes {
		require.NoError(b, localcluster.PinSelf(cpus[*historyNodes:]))
	}
	require.NoError(b, nodes.WaitReady(b.Context()))
	h := &history{b: b, nodes: nodes}
	h.load()
	fmt.Printf("loaded in %.0f s\nquery: p50 / p99 ms\n", h.loaded.Sub(h.began).Seconds())
	var worst time.Duration
	for _, q := range h.queries() {
		took := make([]time.Duration, *historyQueries)
		for n := range took {
			began := time.Now()
			q.ask()
			took[n] = time.Since(began)
		}
		slices.Sort(took)
		p99 := took[len(took)*99/100]
		worst = max(worst, p99)
		fmt.Printf("%s: %d / %d\n", q.name, took[len(took)/2].Milliseconds(), p99.Milliseconds())
	}
	peak := 0.0
	for _, n := range nodes.Nodes {
		peak = max(peak, peakMemory(b, n.PID()))
	}
	b.ReportMetric(float64(worst.Milliseconds()), "worst-p99-ms")
	b.ReportMetric(peak, "peak-MiB")
}

func (h *history) load() {
	c, err := client.Dial(h.nodes.GRPCAddresses())
	require.NoError(h.b, err)
	defer c.Close()
	const index = `<bpmn:extensionElements><zeebe:properties><zeebe:property name="millrace:index" value="port"/></zeebe:properties></bpmn:extensionElements>`
	model := strings.Replace(string(models.Shipment), "<bpmn:startEvent", index+"<bpmn:startEvent", 1)
	_, err = c.Deploy(h.b.Context(), client.DeployRequest{Resources: []client.Resource{{Name: "shipment.bpmn", Content: []byte(model)}}})
	require.NoError(h.b, err)
	h.began = time.Now()
	var next atomic.Int64
	var senders sync.WaitGroup
	for sender := range 200 * *historyNodes {
		senders.Go(func() {
			random := rand.New(rand.NewPCG(1, uint64(sender)))
			port := rand.NewZipf(random, 1.1, 1, ports-1)
			for n := int(next.Add(1)); n <= *historyInstances && !h.b.Failed(); n = int(next.Add(1)) {
				h.start(c, n, object{"port": fmt.Sprint("port-", port.Uint64()), "customsRef": fmt.Sprint(random.Uint64()),
					"returnWindow": fmt.Sprintf("PT%dS", random.IntN(20))})
			}
		})
	}
	senders.Wait()
	h.loaded = time.Now()
	h.signal, err = c.Broadcast(h.b.Context(), client.BroadcastRequest{Name: "port-closed-" + closedPort})
	require.NoError(h.b, err)
	require.Eventually(h.b, func() bool {
		stats, err := c.Statistics(h.b.Context(), client.StatisticsQuery{ProcessID: "shipment", GroupBy: client.ByVersion})
		return err == nil && int(stats.Groups[0].Completed+stats.Groups[0].Terminated) == *historyInstances/2
	}, 2*time.Minute, time.Second)
}

func (h *history) start(c *client.Client, n int, variables object) {
	req := client.StartRequest{ProcessID: "shipment", BusinessID: fmt.Sprint("KP-", n), Variables: variables, RequestID: fmt.Sprint(n)}
	req.StartBefore = [][]string{{"await-customs"}, {"return-window"}}[n%2]
	if n%incidentEvery == 1 {
		variables["returnWindow"] = "never"
	}
	started, err := c.Start(h.b.Context(), req)
	for attempt := 0; err != nil && attempt < 100; attempt++ { // The cluster is overloaded.
		time.Sleep(100 * time.Millisecond)
		started, err = c.Start(h.b.Context(), req)
	}
	if assert.NoError(h.b, err) && n%incidentEvery == 1 {
		assert.NoError(h.b, c.Cancel(h.b.Context(), client.CancelRequest{InstanceKey: started.InstanceKey}))
	}
}

func (h *history) post(path string, body object, reply any) {
	encoded, err := json.Marshal(body)
	require.NoError(h.b, err)
	resp, err := web.Post("http://"+h.nodes.Nodes[rand.IntN(len(h.nodes.Nodes))].HTTP+path, "application/json", bytes.NewReader(encoded))
	h.decode(resp, err, reply)
}

func (h *history) decode(resp *http.Response, err error, reply any) {
	require.NoError(h.b, err)
	defer resp.Body.Close()
	require.Equal(h.b, http.StatusOK, resp.StatusCode)
	require.NoError(h.b, json.NewDecoder(resp.Body).Decode(reply))
}

// search requires a page of so many instances, which must be in order.
func (h *history) search(newestBy string, items int, filter object) {
	var page rest.InstancePage
	h.post("/v2/process-instances/search", object{"filter": filter, "sort": []object{{"field": newestBy, "order": "DESC"}}, "page": object{"limit": items}}, &page)
	require.Len(h.b, page.Items, items, "%v", filter)
	require.Empty(h.b, page.MissingShards)
	require.True(h.b, newestBy != "endDate" || slices.IsSortedFunc(page.Items, lastEndFirst))
}

// statistics requires that the groups have so many runs in all, or at least one if that is zero.
func (h *history) statistics(runs int, query object) {
	var stats rest.RunStatistics
	query["processDefinitionId"] = "shipment"
	h.post("/api/v1/statistics", query, &stats)
	counted := 0
	for _, g := range stats.Groups {
		counted += int(g.Completed + g.Terminated)
	}
	require.Empty(h.b, stats.MissingShards)
	require.True(h.b, counted > 0 && (runs == 0 || runs == counted), "%v counts %d runs", query, counted)
}

type timedQuery struct {
	name string
	ask  func()
}

func (h *history) queries() []timedQuery {
	const page = 100
	ended := *historyInstances / 2
	hasEnded := object{"$exists": true}
	// The first seconds have few ends.
	moment := func() time.Time { return h.loaded.Add(-rand.N(h.loaded.Sub(h.began) * 3 / 4)) }
	port := func() string { return fmt.Sprintf(`"port-%d"`, rand.IntN(ports)) }
	return []timedQuery{
		{"last ended, no filter", func() { h.search("endDate", page, nil) }},
		{"last ended of a process", func() { h.search("endDate", page, object{"processDefinitionId": "shipment", "state": "COMPLETED"}) }},
		{"ended before a time", func() { h.search("endDate", page, object{"endDate": object{"$lt": moment()}}) }},
		{"the same, by start", func() { h.search("startDate", page, object{"endDate": object{"$lt": moment()}}) }},
		{"ended, by business id", func() {
			h.search("endDate", 1, object{"businessId": fmt.Sprint("KP-", 2*rand.IntN(ended)+1), "endDate": hasEnded})
		}},
		{"ended, by port", func() {
			h.search("endDate", min(page, ended/5000), object{"variables": []object{{"name": "port", "value": port()}}, "endDate": hasEnded})
		}},
		{"ended, had an incident", func() { h.search("endDate", page, object{"hadIncident": true, "endDate": hasEnded}) }},
		{"reached by a signal", func() { h.search("startDate", page, object{"signalKey": fmt.Sprint(h.signal)}) }},
		{"statistics by element", func() { h.statistics(0, object{}) }},
		{"statistics by hour", func() { h.statistics(ended, object{"groupBy": "hour"}) }},
		{"statistics by port", func() { h.statistics(ended, object{"groupBy": "value", "variable": "port"}) }},
		{"statistics of one port", func() { h.statistics(0, object{"variable": "port", "value": port()}) }},
		{"why", func() {
			resp, err := web.Get(fmt.Sprintf("http://%s/api/v1/why?id=KP-%d", h.nodes.Nodes[0].HTTP, 2*rand.IntN(ended)+2))
			var explanation rest.Explanation
			h.decode(resp, err, &explanation)
			require.NotEmpty(h.b, explanation.Findings)
		}},
	}
}

// peakMemory does not use the process's rusage, which counts the memory of the parent that it was forked from.
func peakMemory(b *testing.B, pid int) float64 {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	require.NoError(b, err)
	_, after, _ := strings.Cut(string(status), "VmHWM:")
	var kiB float64
	_, err = fmt.Sscan(after, &kiB)
	require.NoError(b, err)
	return kiB / 1024
}
