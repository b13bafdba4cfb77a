package engine

import (
	"fmt"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// surveyPatience is how long a node has to report before it counts as unreachable.
const surveyPatience = 600 * time.Millisecond

// No node keeps track of all the others. One that is asked about the cluster asks
// them, once for all who are waiting.
type surveys struct {
	surveyID uint64
	// reports is nil between surveys.
	reports          map[uint64]*wire.Report
	expected         int
	asking, askAfter []func(*api.Response)
	// judged is the catalog that was last found to be at rest or not, which takes a whole plan.
	judged *catalog.Map
	atRest bool
}

func (e *Engine) survey(done func(*api.Response)) {
	e.askAfter = append(e.askAfter, done)
	if e.reports == nil {
		e.beginSurvey()
	}
}

func (e *Engine) beginSurvey() {
	id := e.rand.Uint64()
	e.surveyID = id
	e.reports = map[uint64]*wire.Report{}
	e.expected = 1
	e.asking = e.askAfter
	e.askAfter = nil
	for _, member := range e.catalog.Map().Members {
		if member.Id != e.self && !member.Gone && !e.mesh.Suspect(member.Id) {
			e.expected++
			e.mesh.Send(member.Id, mesh.Report, mesh.Batched, &wire.Report{Survey: id})
		}
	}
	e.loop.After(surveyPatience, func() {
		if e.surveyID == id && e.reports != nil {
			e.endSurvey()
		}
	})
	e.receiveReport(e.self, e.report(id))
}

func (e *Engine) report(survey uint64) *wire.Report {
	replicas := e.host.Status()
	report := &wire.Report{Survey: survey, Answer: true, Trouble: e.trouble(replicas), Activity: e.activity()}
	for _, r := range replicas {
		if r.Leading {
			report.Leads = append(report.Leads, &wire.Leadership{Group: r.Group, Term: r.Term, TimerLateness: r.Lateness.Milliseconds()})
		}
	}
	return report
}

func (e *Engine) trouble(replicas []replica.Status) string {
	for _, r := range replicas {
		if r.Trouble != "" {
			return fmt.Sprintf("its replica of %s: %s", groupName(e.catalog.Map(), r.Group), r.Trouble)
		}
	}
	if !e.settled.Load() {
		return "checking what is deployed"
	}
	return ""
}

func (e *Engine) receiveReport(from uint64, report *wire.Report) {
	if !report.Answer {
		e.mesh.Send(from, mesh.Report, mesh.Batched, e.report(report.Survey))
	} else if report.Survey == e.surveyID && e.reports != nil {
		e.reports[from] = report
		if len(e.reports) == e.expected {
			e.endSurvey()
		}
	}
}

func (e *Engine) endSurvey() {
	cluster := e.describeCluster(e.catalog.Map())
	addActivity(cluster, e.reports)
	for _, done := range e.asking {
		done(&api.Response{Result: &api.Response_Cluster{Cluster: cluster}})
	}
	e.reports = nil
	e.asking = nil
	if len(e.askAfter) > 0 {
		e.beginSurvey()
	}
}

func (e *Engine) describeCluster(m *catalog.Map) *api.Cluster {
	cluster := &api.Cluster{Id: clusterName(m), Self: e.self, ClusterVersion: m.ClusterVersion, CatalogReplicas: m.Catalog.Replicas, CatalogGroup: m.Catalog.Id, Settled: e.settledIn(m)}
	leaders := map[uint64]uint64{}
	terms := map[uint64]uint64{}
	holders := catalog.NodesOf(m.Groups()...)
	for _, member := range m.Members {
		if _, holds := slices.BinarySearch(holders, member.Id); member.Gone && member.Draining && !holds {
			continue // It has left.
		}
		report := e.reports[member.Id]
		state := "READY"
		if report == nil {
			state = "UNREACHABLE"
		} else if report.Trouble != "" {
			state = "RECOVERING"
		}
		cluster.Nodes = append(cluster.Nodes, &api.Node{
			Id: member.Id, Address: member.HttpAddress, GrpcAddress: member.GrpcAddress, PeerAddress: member.PeerAddress,
			ClusterVersion: member.ClusterVersion, Machine: member.Machine, Zone: member.Zone, State: state, Detail: report.GetTrouble(), Draining: member.Draining, Gone: member.Gone,
		})
		for _, lead := range report.GetLeads() {
			if lead.Term > terms[lead.Group] {
				leaders[lead.Group] = member.Id
				terms[lead.Group] = lead.Term
			}
		}
	}
	describeShards(cluster, m, leaders)
	return cluster
}

func (e *Engine) settledIn(m *catalog.Map) bool {
	if e.judged != m {
		e.judged = m
		e.atRest = m.Settled()
	}
	return e.atRest
}

// describeShards lists heirs as soon as one leads, whether or not the catalog has heard.
func describeShards(cluster *api.Cluster, m *catalog.Map, leaders map[uint64]uint64) {
	describe := func(groups ...*record.Placement) (shards []*api.Shard) {
		for _, p := range groups {
			first, last := catalog.Slots(p).Keys()
			shards = append(shards, &api.Shard{Id: p.Id, Leader: leaders[p.Id], Replicas: p.Replicas, FirstKey: first, LastKey: last})
		}
		return shards
	}
	for _, p := range m.Shards {
		if heirs := m.Successors(p.Id); slices.ContainsFunc(heirs, func(heir *record.Placement) bool { return leaders[heir.Id] != 0 }) {
			cluster.Shards = append(cluster.Shards, describe(heirs...)...)
		} else {
			cluster.Shards = append(cluster.Shards, describe(p)...)
		}
	}
	for _, move := range m.Moves {
		cluster.Moves = append(cluster.Moves, &api.Move{From: describe(m.Placement(move.From))[0], To: describe(move.To...), Catalog: move.From == m.Catalog.Id})
	}
}
