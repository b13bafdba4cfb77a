package bench

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheReportShowsOneMachinesSlowSpell(t *testing.T) {
	m := steadyMeter()
	for node := range 2 {
		var h history
		var g gauge
		for look := range 10 {
			g.cpu += time.Second
			g.logWrites += 100
			g.logWriteSeconds += 0.2
			g.coreSpeed = 20_000
			if node == 1 && look == 5 {
				g.logWriteSeconds += 3.8
				g.coreSpeed = 8000
			}
			h.note(g)
			h.note(gauge{}) // It did not answer.
		}
		load := NodeLoad{LogWriteMs: 2, WrittenBytesPerSecond: 30e6}
		h.describe(&load)
		m.Nodes = append(m.Nodes, load)
	}
	var printed strings.Builder
	require.NoError(t, newReport(Setting{}, m).Print(&printed))
	require.Contains(t, printed.String(), "speed was 20000, or 40% of that at worst; a node wrote 30 MB/s, and a write to its log took 2.0 ms, or 40.0 at worst")
}

func TestRefusalsAreAddedUpByTheirReason(t *testing.T) {
	_, refusals := sumMetrics(`# HELP millrace_request_refusals_total Requests.
millrace_request_refusals_total{operation="start",reason="OVER_SHARE"} 7
millrace_request_refusals_total{operation="start",reason="DISK_FULL"} 0
millrace_request_refusals_total{operation="start",reason="NODE_BEHIND"} 5
millrace_request_refusals_total{operation="publish",reason="NODE_BEHIND"} 4
`)
	first := steadyMeter()
	for reason, count := range refusals {
		first.refusedFor(reason, int64(count))
	}
	merged, err := Merge([]*Report{savedReport(t, 1, first), savedReport(t, 2, steadyMeter())})
	require.NoError(t, err)
	require.Equal(t, "9 NODE_BEHIND, 7 OVER_SHARE", merged.reasons())
}
