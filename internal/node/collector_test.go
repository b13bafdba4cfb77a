package node

import (
	"fmt"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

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
	families, err := registry.Gather()
	require.NoError(t, err)
	sums := map[string]float64{}
	for _, family := range families {
		require.Len(t, family.Metric, maxLabelledProcesses+1)
		for _, m := range family.Metric {
			sums[family.GetName()] += m.Gauge.GetValue()
		}
		require.Contains(t, family.String(), "small-but-stuck")
	}
	require.Equal(t, map[string]float64{"millrace_instances_live": 2*healthy + 1, "millrace_incidents_open": 1}, sums)
}
