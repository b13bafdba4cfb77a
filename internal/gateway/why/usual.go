package why

import (
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// A wait is compared with the statistics of its step, in the same version of its process. If few runs of that have
// completed, as after a deployment or a migration, it is compared with those of all versions.
const (
	// maxComparisons bounds the reads of all shards that one explanation makes.
	maxComparisons = 3
	// Fewer other runs than this say nothing.
	minPeers = 10
	// A wait is unusual if it has lasted longer than this, and unusualFactor times as long as 95% of the others.
	leastUnusual  = 5 * time.Second
	unusualFactor = 2
)

// compare adds to a finding whether its wait is unusually long.
func (q *inquiry) compare(w wait, f *Finding) {
	if q.comparisons == maxComparisons || q.isOver() {
		return
	}
	q.comparisons++
	definition := w.instance.Summary.Definition
	key := definition.Key
	ended := q.endedRuns(w, key)
	if ended != nil && ended.Completed < minPeers && !q.isOver() {
		key = 0
		ended = q.endedRuns(w, key)
	}
	if ended == nil || q.isOver() {
		return
	}
	stillThere := max(1, activeAt(q.count(w, &api.Count{DefinitionKey: key}), definition.ProcessId, w.ElementId)) - 1
	peers := ended.Completed + ended.Terminated + stillThere
	switch {
	case ended.Completed+stillThere < minPeers:
		f.say("This step has had too few other runs to tell whether that is long.")
		return
	case stillThere >= ended.Completed: // Only the quick ones may have completed.
		f.say("Of the %d other recent runs of this step, %d are still waiting too.", peers, stillThere)
		return
	}
	slow := ended.Percentile(95)
	verdict := "not unusual"
	f.Fine = f.Cause == w.Kind && w.LapsedLeases == 0
	if w.instance.ReadAt-w.Since > max(leastUnusual.Milliseconds(), unusualFactor*slow) {
		verdict = "unusually long"
		f.Trouble = true
		f.Fine = false
	}
	f.say("That is %s: of the %d other recent runs of this step, %d have completed, half of them within %s and 95%% within %s.",
		verdict, peers, ended.Completed, span(ended.Percentile(50)), span(slow))
}

// endedRuns returns those of a wait's step in one version of its process, or in all if the key is zero.
func (q *inquiry) endedRuns(w wait, definitionKey uint64) *api.Runs {
	query := &api.StatisticsQuery{ElementId: w.ElementId}
	if definitionKey == 0 {
		query.ProcessId = w.instance.Summary.Definition.ProcessId
	}
	return q.count(w, &api.Count{DefinitionKey: definitionKey, Statistics: query}).GetStatistics().GetTotal()
}

func (q *inquiry) count(w wait, op *api.Count) *api.Counts {
	return q.ask(q.ctx, &api.Request{Tenant: w.tenant(), Op: &api.Request_Count{Count: op}}).GetCounts()
}

func activeAt(counts *api.Counts, processID, elementID string) (active uint64) {
	for _, d := range counts.GetDefinitions() {
		if d.Definition.GetProcessId() != processID {
			continue
		}
		for _, e := range d.Elements {
			if e.ElementId == elementID {
				active += e.Active
			}
		}
	}
	return active
}
