package rest

import (
	"cmp"
	"strings"

	"github.com/millrace-io/millrace/internal/schema/api"
)

type runStatisticsRequest struct {
	ProcessDefinitionID      string `json:"processDefinitionId,omitempty" doc:"Give this or processDefinitionKey."`
	ProcessDefinitionVersion int32  `json:"processDefinitionVersion,omitempty" doc:"The default is all."`
	ProcessDefinitionKey     Key    `json:"processDefinitionKey,omitempty"`
	TenantID                 string `json:"tenantId,omitempty" doc:"That of the process."`
	GroupBy                  string `json:"groupBy,omitempty" doc:"element, which is the default, hour, version, or value for those of the variable."`
	ElementID                string `json:"elementId,omitempty" doc:"The default is whole instances, and in groups by element all the elements too."`
	From                     Time   `json:"from,omitempty" doc:"It is rounded down to an hour. The default is as far back as the retention goes."`
	To                       Time   `json:"to,omitempty" doc:"It is rounded up to an hour. The default is now."`
	Variable                 string `json:"variable,omitempty" doc:"The name of an indexed variable."`
	Value                    string `json:"value,omitempty" doc:"JSON text. Only the runs count at whose end the variable had this value."`
	MinPosition              string `json:"minPosition,omitempty" doc:"The position of an earlier answer, which this one must reach."`
}

func readStatistics(c *call, b *runStatisticsRequest) *api.Request {
	grouping, ok := api.StatisticsQuery_Grouping_value[strings.ToUpper(cmp.Or(b.GroupBy, "element"))]
	if !ok {
		c.invalid("groupBy is %.40q: give element, hour, version or value", b.GroupBy)
	}
	return &api.Request{Tenant: b.TenantID, Op: &api.Request_Count{Count: &api.Count{
		DefinitionKey: uint64(b.ProcessDefinitionKey), MinPosition: c.position(b.MinPosition),
		Statistics: &api.StatisticsQuery{
			ProcessId: b.ProcessDefinitionID, Version: b.ProcessDefinitionVersion, GroupBy: api.StatisticsQuery_Grouping(grouping),
			ElementId: b.ElementID, From: c.bound("from", b.From), To: c.bound("to", b.To), Variable: b.Variable, Value: b.Value,
		},
	}}}
}

// bound returns zero only if no time is given.
func (c *call) bound(name string, text Time) int64 {
	if text == "" {
		return 0
	}
	at, err := api.ParseTime(string(text))
	if err != nil {
		c.invalid("%s is %.40q: give a time such as 2026-03-01T12:00:00Z", name, text)
	}
	return max(1, at.UnixMilli())
}

// RunStatistics says how many runs have ended, and how long they took.
type RunStatistics struct {
	Groups  []RunGroup `json:"groups" doc:"Those that have runs, in order, and no more than 2,200."`
	Others  Runs       `json:"others" doc:"The selected runs that no group has, such as those whose values are not counted apart."`
	Partial bool       `json:"partial" doc:"Some runs that may have had the value are left out."`
	From    Time       `json:"from" doc:"When the first hour begins that is covered."`
	Coverage
}

// A RunGroup has the member that the runs are grouped by.
type RunGroup struct {
	ElementID                string `json:"elementId,omitempty" doc:"The group of whole instances has none."`
	Hour                     Time   `json:"hour,omitempty" doc:"When it begins."`
	ProcessDefinitionVersion int32  `json:"processDefinitionVersion,omitempty"`
	Value                    string `json:"value,omitempty" doc:"JSON text. It is null if there was no such variable."`
	Runs
}

// Runs sums up some runs. The durations are those of the completed ones, and zero if there are none.
type Runs struct {
	Completed  uint64   `json:"completed"`
	Terminated uint64   `json:"terminated"`
	Incidents  uint64   `json:"incidents" doc:"Those that were raised at the element, or for whole instances at any."`
	TotalMs    uint64   `json:"totalMs"`
	MeanMs     uint64   `json:"meanMs"`
	P50Ms      int64    `json:"p50Ms" doc:"The percentiles and the maximum are within 1.6%."`
	P95Ms      int64    `json:"p95Ms"`
	P99Ms      int64    `json:"p99Ms"`
	MaxMs      int64    `json:"maxMs"`
	Histogram  []Bucket `json:"histogram" doc:"The buckets that have runs, in order. All histograms have the same bounds, so they can be added."`
}

// A Bucket counts the runs whose durations lie between two bounds, both inclusive.
type Bucket struct {
	FromMs int64  `json:"fromMs"`
	ToMs   int64  `json:"toMs"`
	Count  uint64 `json:"count"`
}

func runsOf(r *api.Runs) Runs {
	shown := Runs{
		Completed: r.Completed, Terminated: r.Terminated, Incidents: r.Incidents, TotalMs: r.Millis, MeanMs: r.Millis / max(1, r.Completed),
		P50Ms: r.Percentile(50), P95Ms: r.Percentile(95), P99Ms: r.Percentile(99), MaxMs: r.Percentile(100), Histogram: []Bucket{},
	}
	for n, count := range r.Counts {
		if from, to := api.BucketBounds(r.Buckets[n]); count > 0 {
			shown.Histogram = append(shown.Histogram, Bucket{from, to, count})
		}
	}
	return shown
}

func statisticsOf(resp *api.Response) RunStatistics {
	s := resp.GetCounts().GetStatistics()
	groups := list(s.GetGroups(), func(g *api.StatisticsGroup) RunGroup {
		group := RunGroup{Runs: runsOf(g.Runs)}
		switch s.GroupBy {
		case api.StatisticsQuery_ELEMENT:
			group.ElementID = g.Text
		case api.StatisticsQuery_HOUR:
			group.Hour = timeOf(g.Number)
		case api.StatisticsQuery_VERSION:
			group.ProcessDefinitionVersion = int32(g.Number)
		case api.StatisticsQuery_VALUE:
			group.Value = g.Text
		}
		return group
	})
	return RunStatistics{groups, runsOf(s.Others()), s.GetPartial(), timeOf(s.GetFrom()), coverageOf(resp.GetCounts().GetCoverage())}
}
