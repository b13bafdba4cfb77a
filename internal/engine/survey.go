package engine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/cluster/dispatch"
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/shardhost"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// surveyTimeout is how long a node has to report before it counts as unreachable.
const surveyTimeout = 600 * time.Millisecond

// A surveyor describes the cluster. No node keeps track of all the others, so a node that is asked asks
// them for reports. Callers that arrive during a survey share the next one, so that no answer is older
// than its question.
type surveyor struct {
	*core
	mesh       *mesh.Mesh
	host       *replica.Host
	rand       *rand.Rand
	counters   *shardhost.Counters
	failures   *Failures
	dispatcher *dispatch.Dispatcher
	version    string

	reportsSent uint64
	surveyID    uint64
	// reports is nil between surveys.
	reports  map[uint64]*wire.Report
	expected int
	// current has the callers of the survey under way, and next those of the following one.
	current, next []func(*api.Response)
	// atRest caches whether the catalog version judged needs no moves, since finding out takes a whole plan.
	judged *catalog.Map
	atRest bool
}

func (s *surveyor) survey(done func(*api.Response)) {
	s.next = append(s.next, done)
	if s.reports == nil {
		s.beginSurvey()
	}
}

func (s *surveyor) beginSurvey() {
	id := s.rand.Uint64()
	s.surveyID = id
	s.reports = map[uint64]*wire.Report{}
	s.expected = 1
	s.current = s.next
	s.next = nil
	for _, member := range s.catalog.Map().Members {
		if member.Id != s.self && !member.Gone && !s.mesh.Suspect(member.Id) {
			s.expected++
			s.mesh.Send(member.Id, mesh.Report, mesh.Batched, &wire.Report{Survey: id})
		}
	}
	s.loop.After(surveyTimeout, func() {
		if s.surveyID == id && s.reports != nil {
			s.endSurvey()
		}
	})
	s.receiveReport(s.self, s.report(id))
}

func (s *surveyor) report(survey uint64) *wire.Report {
	replicas := s.host.Status()
	report := &wire.Report{Survey: survey, Answer: true, Trouble: s.whyNotReady(replicas), Activity: s.activity(), Version: s.version}
	report.Queues = api.MergeQueues(append(s.counters.Queues(replicas), s.dispatcher.Workers()...))
	for _, r := range replicas {
		if r.Leading {
			report.Leads = append(report.Leads, &wire.Leadership{Group: r.Group, Term: r.Term, TimerLateness: r.Lateness.Milliseconds()})
		}
	}
	return report
}

// whyNotReady returns an empty string if the node is ready.
func (s *surveyor) whyNotReady(replicas []replica.Status) string {
	for _, r := range replicas {
		if r.Trouble != "" {
			return fmt.Sprintf("its replica of %s: %s", groupName(s.catalog.Map(), r.Group), r.Trouble)
		}
	}
	if !s.settled.Load() {
		return "checking what is deployed"
	}
	return ""
}

func (s *surveyor) receiveReport(from uint64, report *wire.Report) {
	if !report.Answer {
		s.reportsSent++
		s.mesh.Send(from, mesh.Report, mesh.Batched, s.report(report.Survey))
	} else if report.Survey == s.surveyID && s.reports != nil {
		s.reports[from] = report
		if len(s.reports) == s.expected {
			s.endSurvey()
		}
	}
}

func (s *surveyor) endSurvey() {
	cluster := s.describeCluster(s.catalog.Map())
	addActivity(cluster, s.reports)
	for _, done := range s.current {
		done(&api.Response{Result: &api.Response_Cluster{Cluster: cluster}})
	}
	s.reports = nil
	s.current = nil
	if len(s.next) > 0 {
		s.beginSurvey()
	}
}

func (s *surveyor) describeCluster(m *catalog.Map) *api.Cluster {
	cluster := &api.Cluster{Id: clusterName(m), Self: s.self, ClusterVersion: m.ClusterVersion, CatalogReplicas: m.Catalog.Replicas, CatalogGroup: m.Catalog.Id, Settled: s.settledIn(m)}
	leaders := map[uint64]uint64{}
	terms := map[uint64]uint64{}
	holders := catalog.NodesOf(m.Groups()...)
	for _, member := range m.Members {
		if _, holds := slices.BinarySearch(holders, member.Id); member.Gone && member.Draining && !holds {
			continue // It has left.
		}
		report := s.reports[member.Id]
		state := "READY"
		if report == nil {
			state = "UNREACHABLE"
		} else if report.Trouble != "" {
			state = "RECOVERING"
		}
		cluster.Nodes = append(cluster.Nodes, &api.Node{
			Id: member.Id, Address: member.HttpAddress, GrpcAddress: member.GrpcAddress, PeerAddress: member.PeerAddress, Version: report.GetVersion(),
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

func (s *surveyor) settledIn(m *catalog.Map) bool {
	if s.judged != m {
		s.judged = m
		s.atRest = m.Settled()
	}
	return s.atRest
}

// describeShards lists successors as soon as one leads, whether or not the catalog has heard.
func describeShards(cluster *api.Cluster, m *catalog.Map, leaders map[uint64]uint64) {
	describe := func(groups ...*record.Placement) (shards []*api.Shard) {
		for _, p := range groups {
			first, last := catalog.Slots(p).Keys()
			shards = append(shards, &api.Shard{Id: p.Id, Leader: leaders[p.Id], Replicas: p.Replicas, FirstKey: first, LastKey: last})
		}
		return shards
	}
	for _, p := range m.Shards {
		if successors := m.Successors(p.Id); slices.ContainsFunc(successors, func(successor *record.Placement) bool { return leaders[successor.Id] != 0 }) {
			cluster.Shards = append(cluster.Shards, describe(successors...)...)
		} else {
			cluster.Shards = append(cluster.Shards, describe(p)...)
		}
	}
	for _, move := range m.Moves {
		cluster.Moves = append(cluster.Moves, &api.Move{From: describe(m.Placement(move.From))[0], To: describe(move.To...), Catalog: move.From == m.Catalog.Id})
	}
}
