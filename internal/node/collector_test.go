package node

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/view"
)

func TestTheGaugesNameFewProcessesAndLoseNothing(t *testing.T) {
	const healthy = 3 * maxLabelledProcesses
	totals := map[string]view.Total{"small-but-stuck": {Instances: 1, Incidents: 1}}
	for n := range healthy {
		totals[fmt.Sprint("process-", n)] = view.Total{Instances: 2}
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) { scrape{out: out}.processes(totals) }))
	metricFamilies, err := registry.Gather()
	require.NoError(t, err)
	sums := map[string]float64{}
	for _, metricFamily := range metricFamilies {
		require.Len(t, metricFamily.Metric, maxLabelledProcesses+1)
		for _, m := range metricFamily.Metric {
			sums[metricFamily.GetName()] += m.Gauge.GetValue()
		}
		require.Contains(t, metricFamily.String(), "small-but-stuck")
	}
	require.Equal(t, map[string]float64{"millrace_instances_live": 2*healthy + 1, "millrace_incidents_open": 1}, sums)
}

func TestATenantsGaugesAreWholeWhateverOtherTenantsHave(t *testing.T) {
	totals := map[string]view.Total{}
	var queues []*api.JobQueue
	sizes := []int{200, 70, 1}
	for _, size := range sizes {
		for n := range size {
			name := api.Qualify(fmt.Sprint("t", size), fmt.Sprint("name-", n))
			totals[name] = view.Total{Instances: 1}
			queues = append(queues, &api.JobQueue{Type: name, Waiting: 1})
		}
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(uncheckedCollector(func(out chan<- prometheus.Metric) {
		scrape{out: out}.processes(totals)
		scrape{out: out}.queues(queues)
	}))
	metricFamilies, err := registry.Gather()
	require.NoError(t, err)
	for _, size := range sizes {
		var text strings.Builder
		caller := new(api.Caller)
		caller.Tenants = api.TenantsNamed(fmt.Sprint("t", size))
		(&exposition{metricFamilies: metricFamilies}).writeFor(&text, caller, "")
		for _, gauge := range []string{"instances_live", "jobs_waiting"} {
			sum := 0
			for _, series := range regexp.MustCompile(gauge+`{.*} (\d+)`).FindAllStringSubmatch(text.String(), -1) {
				value, _ := strconv.Atoi(series[1])
				sum += value
			}
			require.Equal(t, size, sum, gauge)
		}
	}
}

type uncheckedCollector func(chan<- prometheus.Metric)

func (uncheckedCollector) Describe(chan<- *prometheus.Desc)       {}
func (c uncheckedCollector) Collect(out chan<- prometheus.Metric) { c(out) }
