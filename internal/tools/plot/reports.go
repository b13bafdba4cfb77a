package plot

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/millrace-io/millrace/internal/tools/bench"
)

const (
	nightLimitMs, lateLimitMs = 250, 5000
	// Flatness is measured against a cluster of baseNodes, and its aim is flatShare of that.
	baseNodes, flatShare = 12, 0.9
)

// Night draws the latency, the timers' lateness and the work done in each second of a night.
func Night(out io.Writer, report *bench.Report) error {
	if report.NightFigures == nil || len(report.Series) == 0 {
		return errors.New("the report has no series: give one that bench night wrote")
	}
	seconds := report.Series
	// A value of zero means that nothing was measured, unless it is a count.
	series := func(name, colour string, s style, isCount bool, value func(bench.Second) float64) trace {
		t := trace{name: name, colour: colour, style: s}
		for _, second := range seconds {
			if y := value(second); y > 0 || isCount {
				t.points = append(t.points, point{float64(second.Second) + 0.5, y})
			}
		}
		return t
	}
	frame := chart{
		xLabel:   "seconds from the due time",
		x:        linearAxis(float64(seconds[0].Second), float64(seconds[len(seconds)-1].Second+1)),
		bandFrom: float64(report.FailoverFromSecond), bandTo: float64(report.FailoverUntilSecond),
	}
	if len(report.Outages) > 0 {
		frame.band = "failover"
	}

	latency := frame
	latency.title = fmt.Sprintf("p99 of the requests planned in each second, ms: %s shipments a second on %d nodes", number(report.Rate), report.Nodes)
	latency.traces = []trace{
		series("the worst kind of request", blue, solid, false, func(s bench.Second) float64 { return s.P99Ms }),
		series("starts", green, solid, false, func(s bench.Second) float64 { return s.P99ByKindMs["start"] }),
		frame.level("the aim, outside the failover", nightLimitMs),
	}
	latency.y = decadeAxis(10, highest(latency.traces...))

	storm := "the storm"
	if report.StormFigures != nil {
		storm += " of " + number(float64(report.StormTimers))
	}
	lateness := frame
	lateness.title = "The latest timer that a client saw fired in each second, ms after its due time"
	lateness.traces = []trace{
		series("the shipments' timers", blue, solid, false, func(s bench.Second) float64 { return s.TimerLateSeenMs }),
		series(storm, orange, dots, false, func(s bench.Second) float64 { return s.StormLateSeenMs }),
		frame.level("the promise", lateLimitMs),
	}
	lateness.y = linearAxis(0, 1.1*highest(lateness.traces...))

	work := frame
	work.title = "Work in each second"
	work.traces = []trace{
		series("shipments completed", blue, solid, true, func(s bench.Second) float64 { return float64(s.Completed) }),
		series("jobs of the storm and the closure completed", orange, solid, true, func(s bench.Second) float64 { return float64(s.BurstJobs) }),
		series("requests refused or timed out", green, solid, true, func(s bench.Second) float64 { return float64(s.Refused + s.TimedOut) }),
	}
	work.y = linearAxis(0, 1.1*highest(work.traces...))

	var v canvas
	size := point{900, 250}
	row := size.y + legendRow
	for i, c := range []chart{latency, lateness, work} {
		v.chart(c, point{0, float64(i) * row}, size)
	}
	return v.writeTo(out, point{size.x, 3*row + legendRow})
}

// Scaling draws runs of the main job against their number of nodes. Those without a score are drawn as rings.
func Scaling(out io.Writer, reports []*bench.Report) error {
	sizes := map[float64]bool{}
	for _, report := range reports {
		if report.NightFigures != nil || report.Mean == nil || report.Completed == 0 {
			return fmt.Errorf("run %s is not one of the main job with its nodes' figures", report.Run)
		}
		sizes[float64(report.Nodes)] = true
	}
	nodes := axis{ticks: slices.Sorted(maps.Keys(sizes)), logarithmic: true}
	nodes.low = nodes.ticks[0] / 1.3
	nodes.high = nodes.ticks[len(nodes.ticks)-1] * 1.3
	marks := func(name, colour string, value func(*bench.Report) float64) []trace {
		scored := trace{name: name, colour: colour, style: dots}
		fixed := trace{colour: colour, style: rings}
		for _, report := range reports {
			switch p := (point{float64(report.Nodes), value(report)}); {
			case p.y == 0: // It was not measured.
			case report.Score > 0:
				scored.points = append(scored.points, p)
			default:
				fixed.points = append(fixed.points, p)
			}
		}
		return []trace{fixed, scored}
	}

	rate := chart{title: "Shipments a second for each node", x: nodes}
	rate.traces = marks("a score", blue, func(r *bench.Report) float64 { return r.CompletedPerSecondPerNode })
	rate.traces[0].name = "a given rate"
	if base := medianAt(rate.traces[1], baseNodes); base > 0 {
		rate.traces = append(rate.traces, rate.level(fmt.Sprintf("the aim: %.0f%% of the median at %d", 100*flatShare, baseNodes), flatShare*base))
	}
	cost := chart{title: "CPU for each shipment, µs", x: nodes}
	cost.traces = marks("", blue, func(r *bench.Report) float64 { return r.CostMicroseconds })
	packets := chart{title: "Packets a second from a node", x: nodes}
	packets.traces = slices.Concat(
		marks("the mean", blue, func(r *bench.Report) float64 { return r.Mean.PacketsPerSecond }),
		marks("the most", orange, mostPackets))

	var v canvas
	size := point{370, 320}
	for i, c := range []chart{rate, cost, packets} {
		c.xLabel = "nodes"
		c.y = linearAxis(0, 1.1*highest(c.traces...))
		v.chart(c, point{float64(i) * size.x, 0}, size)
	}
	return v.writeTo(out, point{3 * size.x, size.y + 2*legendRow})
}

func mostPackets(r *bench.Report) (most float64) {
	for _, n := range append(r.NodeLoads, *r.Busiest) {
		most = max(most, n.PacketsPerSecond)
	}
	return most
}

// medianAt returns zero if the trace has no point at x.
func medianAt(t trace, x float64) float64 {
	var values []float64
	for _, p := range t.points {
		if p.x == x {
			values = append(values, p.y)
		}
	}
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return (values[(len(values)-1)/2] + values[len(values)/2]) / 2
}
