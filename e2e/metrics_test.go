package e2e

import (
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

// series returns a node's metrics, each by its name and labels as they are printed.
func (d endpoint) series() map[string]float64 {
	all := map[string]float64{}
	for line := range strings.Lines(d.must(get("/metrics")).body) {
		if at := strings.LastIndexByte(line, ' '); line[0] != '#' {
			value, err := strconv.ParseFloat(strings.TrimSpace(line[at:]), 64)
			require.NoError(d.t, err, line)
			all[line[:at]] = value
		}
	}
	return all
}

func TestWhatTheDashboardAndTheAlertsNameIsServed(t *testing.T) {
	t.Parallel()
	served := found(t, 1).endpoint(0).must(get("/metrics")).body
	standby := startProcesses(t, localcluster.Config{Nodes: 1, Flags: []string{"--standby-of", t.TempDir()}}).endpoint(0)
	served += strings.Join(regexp.MustCompile(`(?m)^millrace_standby_.*\n`).FindAllString(standby.must(get("/metrics")).body, -1), "")
	selectors := regexp.MustCompile(`\b((?:millrace|process)_[a-z0-9_]+)(\{[^}]*\})?`)
	matchers := regexp.MustCompile(`\b(type|code|operation)(?:=~|!=|=)\\?"([^"\\]+)`)
	for _, path := range []string{"../deploy/grafana/millrace.json", "../deploy/prometheus/alerts.yml", "../docs/monitoring.md", "../docs/troubleshooting.md"} {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		named := selectors.FindAllStringSubmatch(string(text), -1)
		require.NotEmpty(t, named, path)
		for _, selector := range named {
			name := `(?m)^(# TYPE )?` + selector[1]
			assert.True(t, regexp.MustCompile(name+`[ {]`).MatchString(served), "%s names %s", path, selector[1])
			for _, matcher := range matchers.FindAllStringSubmatch(selector[2], -1) {
				for value := range strings.SplitSeq(matcher[2], "|") {
					label := matcher[1] + `="` + value + `"`
					assert.True(t, regexp.MustCompile(name+`\{.*`+label).MatchString(served), "%s names %s with %s", path, selector[1], label)
				}
			}
		}
	}
}

func TestTheNodesMetricsAddUpToTheClustersWork(t *testing.T) {
	t.Parallel()
	const orders = 20
	c := found(t, 3)
	before := len(c.endpoint(0).series())
	for n := range orders {
		o := order{ref: strconv.Itoa(n)}
		c.endpoint(n).finish(c.endpoint(n).start(o), o)
	}
	require.Equal(t, 400, c.endpoint(0).send(post(object{}, "/v2/process-instances")).status)

	sums := map[string]float64{}
	for n := range c.Nodes {
		for name, value := range c.endpoint(n).series() {
			sums[name] += value
		}
	}
	for name, want := range map[string]float64{
		`millrace_events_total{type="INSTANCE_STARTED"}`:                             orders,
		`millrace_events_total{type="INSTANCE_COMPLETED"}`:                           orders,
		`millrace_timer_lateness_seconds_count`:                                      orders,
		`millrace_request_failures_total{code="INVALID_ARGUMENT",operation="start"}`: 1,
	} {
		// A commit that falls between two leaders is counted by neither.
		assert.True(t, sums[name] <= want && sums[name] > want/2, "%s is %v, not about %v", name, sums[name], want)
	}
	require.Less(t, len(c.endpoint(0).series()), before+orders, "the series grow with the work")
}

func TestAStalledViewShowsAsLag(t *testing.T) {
	t.Parallel()
	d := found(t, 1).endpoint(0)
	const lag = `millrace_replica_view_lag_changes{group="1"}`
	d.must(post(nil, "/api/v1/shards/1/view/pause"))
	await(t, "the view lags", func() bool {
		d.start(order{ref: "o"})
		return d.series()[lag] >= 3
	})
	d.must(post(nil, "/api/v1/shards/1/view/resume"))
	await(t, "the view has caught up", func() bool { return d.series()[lag] == 0 })
}

func TestTheGaugesCountInstancesAndIncidentsOnceThroughAFailover(t *testing.T) {
	t.Parallel()
	c := found(t, 3)
	d := c.endpoint(0)
	d.deploySketch("parcel", "pack: serviceTask; job pack\nstart -> pack -> end")
	var keys []rest.Key
	for n := range 12 {
		keys = append(keys, d.startAs("parcel", strconv.Itoa(n), nil))
	}
	for _, key := range keys[:5] {
		d.must(post(nil, "/v2/jobs/%d/failure", d.waitOf(key, "JOB").Key))
	}
	d.pack(keys[5])
	d.must(post(nil, "/v2/process-instances/%d/suspension", keys[6]))
	awaitGauges := func(nodes int, instances, incidents float64) {
		await(t, "the gauges add up", func() bool {
			var live, open float64
			for n := range nodes {
				series := c.endpoint(n).series()
				live += series[`millrace_instances_live{process="parcel"}`]
				open += series[`millrace_incidents_open{process="parcel"}`]
			}
			return live == instances && open == incidents
		})
	}
	awaitGauges(3, 11, 5)
	c.Nodes[2].Kill()
	awaitGauges(2, 11, 5)
	for _, key := range keys[:5] {
		d.must(post(nil, "/v2/process-instances/%d/cancellation", key))
	}
	awaitGauges(2, 6, 0)
}
