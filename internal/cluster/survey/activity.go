package survey

import (
	"maps"
	"sync/atomic"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

// Failures counts the answers that point to a problem of the cluster, and not of a request. It is safe on
// any goroutine.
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

// activity returns counters, so a survey costs the same under any load. Rates take two surveys.
func (s *Surveyor) activity() *api.Activity {
	tally := s.Counters.Tally()
	events := maps.Collect(tally.Events.All())
	return &api.Activity{
		Uptime:  s.Runtime.Now().Milliseconds(),
		Started: events["INSTANCE_STARTED"], Completed: events["INSTANCE_COMPLETED"],
		JobsCompleted: events["JOB_COMPLETED"], TimersFired: events["TIMER_FIRED"],
		Refused: s.Failures.refused.Load(), Unknown: s.Failures.unknown.Load(),
	}
}

// addActivity gives each node its own report, and each shard its leader's. It adds up the job queues.
func addActivity(cluster *api.Cluster, reports map[uint64]*wire.Report) {
	for _, node := range cluster.Nodes {
		node.Activity = reports[node.Id].GetActivity()
		cluster.Queues = append(cluster.Queues, reports[node.Id].GetQueues()...)
	}
	cluster.Queues, _ = api.CreditUnlisted(api.MergeQueues(cluster.Queues))
	for _, shard := range cluster.Shards {
		for _, lead := range reports[shard.Leader].GetLeads() {
			if lead.Group == shard.Id {
				shard.TimerLateness = lead.TimerLateness
			}
		}
	}
}
