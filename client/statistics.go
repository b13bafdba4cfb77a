package client

import (
	"context"
	"encoding/json"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// A Grouping says what statistics are divided by.
type Grouping int32

// ByValue divides by the values of StatisticsQuery.Variable.
const (
	ByElement = Grouping(api.StatisticsQuery_ELEMENT)
	ByHour    = Grouping(api.StatisticsQuery_HOUR)
	ByVersion = Grouping(api.StatisticsQuery_VERSION)
	ByValue   = Grouping(api.StatisticsQuery_VALUE)
)

// A StatisticsQuery selects runs that have ended within the cluster's retention. Only ProcessID is required.
type StatisticsQuery struct {
	ProcessID string
	Version   int
	GroupBy   Grouping
	// ElementID is empty for whole instances. ByElement then has all the elements too.
	ElementID string
	// From is rounded down to an hour, and To up.
	From, To time.Time
	// Variable must be indexed. Unless Value is nil, only the runs count at whose end the variable had that value.
	Variable string
	Value    any
}

// Statistics is the answer to a StatisticsQuery.
type Statistics struct {
	Groups []RunGroup
	// Others has the runs that no group has, such as those whose values are not counted apart.
	Others Runs
	// Partial says that some runs which may have had the query's Value are left out.
	Partial bool
}

// A RunGroup has the field set that its query groups by.
type RunGroup struct {
	ElementID string
	Hour      time.Time
	Version   int
	Value     json.RawMessage
	Runs
}

// Runs sums up some runs of an element, or some whole instances.
type Runs struct {
	// Incidents counts those that were raised at the element.
	Completed, Terminated, Incidents int64
	// Mean is the mean duration of the completed runs.
	Mean time.Duration

	histogram *api.Runs
}

// Percentile returns the time within which so many in a hundred of the completed runs ended, to within 1.6%.
func (r Runs) Percentile(percent int) time.Duration {
	return time.Duration(r.histogram.Percentile(uint64(min(max(percent, 0), 100)))) * time.Millisecond
}

func runsOf(r *api.Runs) Runs {
	mean := time.Duration(r.Millis/max(1, r.Completed)) * time.Millisecond
	return Runs{int64(r.Completed), int64(r.Terminated), int64(r.Incidents), mean, r}
}

// Statistics returns how many runs have ended, and how long they took. If a shard does not answer, that is an
// error with CodeUnavailable.
func (c *Client) Statistics(ctx context.Context, q StatisticsQuery) (Statistics, error) {
	op := &api.StatisticsQuery{
		ProcessId: q.ProcessID, Version: int32(q.Version), GroupBy: api.StatisticsQuery_Grouping(q.GroupBy), ElementId: q.ElementID,
		From: max(0, q.From.UnixMilli()), To: max(0, q.To.UnixMilli()), Variable: q.Variable,
	}
	if q.Value != nil {
		value, err := json.Marshal(q.Value)
		if err != nil {
			return Statistics{}, invalid(err)
		}
		op.Value = string(value)
	}
	req := &api.Request{Op: &api.Request_Count{Count: &api.Count{Statistics: op}}}
	resp, err := c.call(ctx, req, 0)
	if missing := resp.GetCounts().GetCoverage().GetMissingShards(); len(missing) > 0 {
		err = newError(req, api.Failure(api.Code_UNAVAILABLE, "the shards %v did not give their statistics: try again", missing), false, nil)
	}
	if err != nil {
		return Statistics{}, err
	}
	answer := resp.GetCounts().GetStatistics()
	all := Statistics{Others: runsOf(answer.Others()), Partial: answer.GetPartial()}
	for _, g := range answer.GetGroups() {
		all.Groups = append(all.Groups, groupOf(q.GroupBy, g))
	}
	return all, nil
}

func groupOf(by Grouping, g *api.StatisticsGroup) RunGroup {
	group := RunGroup{Runs: runsOf(g.Runs)}
	switch by {
	case ByElement:
		group.ElementID = g.Text
	case ByHour:
		group.Hour = timeOf(g.Number)
	case ByVersion:
		group.Version = int(g.Number)
	case ByValue:
		group.Value = json.RawMessage(g.Text)
	}
	return group
}
