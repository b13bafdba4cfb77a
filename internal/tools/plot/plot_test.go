package plot

import (
	"bytes"
	"encoding/xml"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/tools/bench"
)

type drawing struct {
	Circles []struct {
		X    float64 `xml:"cx,attr"`
		Y    float64 `xml:"cy,attr"`
		Fill string  `xml:"fill,attr"`
	} `xml:"circle"`
	Texts []string `xml:"text"`
}

func parse(t *testing.T, svg *bytes.Buffer) (d drawing) {
	require.NotContains(t, svg.String(), "NaN")
	require.NoError(t, xml.Unmarshal(svg.Bytes(), &d))
	return d
}

func TestANightShowsEachSecondInWhichTheStormWasSeen(t *testing.T) {
	report := &bench.Report{StormFigures: &bench.StormFigures{StormTimers: 2_000_000}, NightFigures: &bench.NightFigures{
		Outages: []bench.Outage{{}}, FailoverUntilSecond: 2,
		Series: []bench.Second{{Second: -1, P99Ms: 30}, {Second: 0, StormLateSeenMs: 900}, {Second: 1, StormLateSeenMs: 1900}, {Second: 2}},
	}}
	var svg bytes.Buffer
	require.NoError(t, Night(&svg, report))
	d := parse(t, &svg)
	require.Len(t, d.Circles, 3, "two marks, and one in the legend")
	require.Less(t, d.Circles[0].X, d.Circles[1].X)
	require.Greater(t, d.Circles[0].Y, d.Circles[1].Y, "the later timer is drawn higher")
	require.Subset(t, d.Texts, []string{"failover", "the storm of 2,000,000", "5,000"})

	report.StormFigures = nil // The run ended before any of its timers was seen.
	require.NoError(t, Night(&svg, report))
}

func TestOnlyAScoreIsDrawnFilled(t *testing.T) {
	run := func(nodes int, score float64) *bench.Report {
		load := &bench.NodeLoad{}
		return &bench.Report{Setting: bench.Setting{Nodes: nodes}, Completed: 1, CompletedPerSecondPerNode: 400, Score: score, Mean: load, Busiest: load}
	}
	var svg bytes.Buffer
	require.NoError(t, Scaling(&svg, []*bench.Report{run(12, 400), run(400, 0)}))
	d := parse(t, &svg)
	ring := d.Circles[0]
	dot := d.Circles[2]
	require.Equal(t, []string{"white", blue}, []string{ring.Fill, dot.Fill})
	require.Greater(t, ring.X, dot.X)
	require.Contains(t, d.Texts, "the aim: 90% of the median at 12")
}
