package engine

import (
	"maps"
	"sync/atomic"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

// Failures counts the answers that speak ill of the cluster rather than of a request.
// It is safe on any goroutine.
type Failures struct{ refused, unknown atomic.Uint64 }

// Note takes the code of an answer to a client.
func (f *Failures) Note(code api.Code) {
	switch code {
	case api.Code_RESOURCE_EXHAUSTED, api.Code_UNAVAILABLE:
		f.refused.Add(1)
	case api.Code_UNKNOWN:
		f.unknown.Add(1)
	}
}

// activity is a few counters, so a survey costs the same at any traffic. Whoever
// wants rates asks twice.
func (e *Engine) activity() *api.Activity {
	tally := e.Counters.Tally()
	events := maps.Collect(tally.Events.All())
	return &api.Activity{
		Uptime:  e.Runtime.Now().Milliseconds(),
		Started: events["INSTANCE_STARTED"], Completed: events["INSTANCE_COMPLETED"],
		JobsCompleted: events["JOB_COMPLETED"], TimersFired: events["TIMER_FIRED"],
		Refused: e.Failures.refused.Load(), Unknown: e.Failures.unknown.Load(),
	}
}

// addActivity gives each node its own report, and each shard its leader's.
func addActivity(cluster *api.Cluster, reports map[uint64]*wire.Report) {
	for _, node := range cluster.Nodes {
		node.Activity = reports[node.Id].GetActivity()
	}
	for _, shard := range cluster.Shards {
		for _, lead := range reports[shard.Leader].GetLeads() {
			if lead.Group == shard.Id {
				shard.TimerLateness = lead.TimerLateness
			}
		}
	}
}
