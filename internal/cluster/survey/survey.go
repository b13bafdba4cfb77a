// Package survey describes the cluster. No node keeps track of all the others, so a node that is asked asks
// them for reports. Callers that arrive during a survey share the next one.
//
// The problem: consoles poll, and stock clients ask for the topology as a check of health. If each of those
// calls reached every node, then every node would work for all of the cluster's clients.
//
// So a report is used for a time that is in proportion to the size of the cluster. However often the
// nodes are asked, each then requests and sends about a hundred reports a second at most. Members,
// placements and moves come from the catalog, and are always the latest that the node has.
package survey

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/cluster/dispatch"
	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/shardhost"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

const (
	// surveyTimeout is how long a node has to report before it counts as unreachable.
	surveyTimeout = 600 * time.Millisecond
	// In a cluster of up to alwaysAskedUpTo nodes, each survey asks every node. Each further node adds
	// reportLifePerNode to the time for which a report is used.
	alwaysAskedUpTo, reportLifePerNode = 24, 10 * time.Millisecond
	// troubleSpeedup is how much sooner a node is asked again if it, or one of its shards, was in trouble.
	troubleSpeedup = 8
	// judgement stands among the awaited nodes for the outcome of judge. No node has this id.
	judgement = 0
)

// Config is the node that a Surveyor is part of.
type Config struct {
	Self    uint64
	Runtime loop.Runtime
	// Loop is the control loop, and Background takes work that would hold it up.
	Loop, Background loop.Loop
	Rand             *rand.Rand
	Catalog          *catalog.LocalCache
	Mesh             *mesh.Mesh
	Hosts            *replica.Hosts
	Dispatcher       *dispatch.Dispatcher
	Counters         *shardhost.Counters
	Failures         *Failures
	// Version names the build.
	Version string
	// WhyNotReady returns an empty string if a node with these replicas is ready.
	WhyNotReady func([]replica.Status) string
	// OnStoreCheck takes those about a store of documents.
	OnStoreCheck func(from uint64, check *api.StoreCheck)
}

// A Surveyor asks other nodes for reports, and answers them. It belongs to the control loop.
type Surveyor struct {
	Config

	// reports has the answer of each node to the last survey that asked it, and askedAt when that began.
	reports map[uint64]*wire.Report
	askedAt map[uint64]time.Duration
	// awaited has the nodes that the survey under way has yet to hear from. It is nil between surveys.
	awaited  map[uint64]bool
	surveyID uint64
	// current has the callers of the survey under way, and next those of the following one.
	current, next []func(*api.Response)

	// answer describes the catalog version described, and can be given again until renewAt.
	answer    *api.Cluster
	described *catalog.Map
	renewAt   time.Duration
	// atRest says whether the catalog version judged needs no moves.
	judged *catalog.Map
	atRest bool

	// ReportsSent counts the answers to other nodes.
	ReportsSent uint64
}

// New returns a Surveyor that answers the other nodes from now on.
func New(config Config) *Surveyor {
	s := &Surveyor{Config: config, reports: map[uint64]*wire.Report{}, askedAt: map[uint64]time.Duration{}}
	mesh.Handle(s.Mesh, mesh.Report, func(from uint64, report *wire.Report) {
		switch {
		case report.StoreCheck != nil:
			s.OnStoreCheck(from, report.StoreCheck)
		default:
			s.receiveReport(from, report)
		}
	})
	return s
}

// Survey calls done with a description of the cluster.
func (s *Surveyor) Survey(done func(*api.Response)) {
	if s.described == s.Catalog.Map() && s.Runtime.Now() < s.renewAt {
		done(&api.Response{Result: &api.Response_Cluster{Cluster: s.answer}})
		return
	}
	s.next = append(s.next, done)
	if s.awaited == nil {
		s.beginSurvey()
	}
}

// reportLife returns for how long a healthy node's report is used.
func reportLife(m *catalog.Map) time.Duration {
	return time.Duration(max(0, m.NodeCount()-alwaysAskedUpTo)) * reportLifePerNode
}

// expiries returns when each member is to be asked again.
func (s *Surveyor) expiries(m *catalog.Map) map[uint64]time.Duration {
	leaderless := map[uint64]bool{}
	leaders := s.leaders(m)
	for _, p := range m.Groups() {
		for _, node := range p.Replicas {
			leaderless[node] = leaderless[node] || leaders[p.Id] == 0
		}
	}
	expiries := map[uint64]time.Duration{}
	for _, member := range m.Members {
		life := reportLife(m)
		if report := s.reports[member.Id]; !member.Gone && (report == nil || report.Trouble != "" || leaderless[member.Id]) {
			life /= troubleSpeedup
		}
		if askedAt, asked := s.askedAt[member.Id]; asked {
			expiries[member.Id] = askedAt + life
		}
	}
	return expiries
}

// beginSurvey asks the nodes whose reports have expired.
func (s *Surveyor) beginSurvey() {
	id := s.Rand.Uint64()
	now := s.Runtime.Now()
	m := s.Catalog.Map()
	s.surveyID = id
	s.awaited = map[uint64]bool{s.Self: true}
	s.current = s.next
	s.next = nil
	if s.judged != m {
		s.judge(m)
	}
	expiries := s.expiries(m)
	for _, member := range m.Members {
		if now < expiries[member.Id] && !member.Gone && member.Id != s.Self {
			continue
		}
		s.askedAt[member.Id] = now
		delete(s.reports, member.Id)
		if member.Id != s.Self && !member.Gone && !s.Mesh.Suspect(member.Id) {
			s.awaited[member.Id] = true
			s.Mesh.Send(member.Id, mesh.Report, mesh.Batched, &wire.Report{Survey: id})
		}
	}
	s.Loop.After(surveyTimeout, func() {
		if s.surveyID == id && s.awaited != nil {
			s.endSurvey()
		}
	})
	s.receiveReport(s.Self, s.report(id))
}

func (s *Surveyor) report(survey uint64) *wire.Report {
	replicas := s.Hosts.Status()
	report := &wire.Report{Survey: survey, Answer: true, Trouble: s.WhyNotReady(replicas), Activity: s.activity(), Version: s.Version}
	report.Queues = api.MergeQueues(append(s.Counters.Queues(replicas), s.Dispatcher.Workers(dispatch.ListedFor)...))
	for _, r := range replicas {
		if r.Leading {
			report.Leads = append(report.Leads, &wire.Leadership{
				Group: r.Group, Term: r.Term, TimerLateness: r.Lateness.Milliseconds(), LossReported: s.Counters.LossReported(r.Group),
			})
		}
	}
	return report
}

func (s *Surveyor) receiveReport(from uint64, report *wire.Report) {
	if !report.Answer {
		s.ReportsSent++
		s.Mesh.Send(from, mesh.Report, mesh.Batched, s.report(report.Survey))
	} else if report.Survey == s.surveyID && s.awaited[from] {
		s.reports[from] = report
		s.markHeard(from)
	}
}

// markHeard ends the survey if it has waited for nothing but this node.
func (s *Surveyor) markHeard(node uint64) {
	delete(s.awaited, node)
	if s.awaited != nil && len(s.awaited) == 0 {
		s.endSurvey()
	}
}

func (s *Surveyor) endSurvey() {
	m := s.Catalog.Map()
	s.answer = s.describeCluster(m)
	addActivity(s.answer, s.reports)
	s.answer.LossRepair = lossRepair(m, s.answer.Shards, s.reports)
	s.described = nil
	if s.judged == m {
		s.described = m
	}
	s.renewAt = math.MaxInt64
	expiries := s.expiries(m)
	for _, member := range m.Members {
		s.renewAt = min(s.renewAt, expiries[member.Id])
	}
	for _, done := range s.current {
		done(&api.Response{Result: &api.Response_Cluster{Cluster: s.answer}})
	}
	s.awaited = nil
	s.current = nil
	if len(s.next) > 0 {
		s.beginSurvey()
	}
}

// leaders returns, for each group, the node that reports leading it in the highest term.
func (s *Surveyor) leaders(m *catalog.Map) map[uint64]uint64 {
	leaders := map[uint64]uint64{}
	terms := map[uint64]uint64{}
	for _, member := range m.Members {
		for _, lead := range s.reports[member.Id].GetLeads() {
			if lead.Term > terms[lead.Group] {
				leaders[lead.Group] = member.Id
				terms[lead.Group] = lead.Term
			}
		}
	}
	return leaders
}

func (s *Surveyor) describeCluster(m *catalog.Map) *api.Cluster {
	cluster := &api.Cluster{Id: m.ClusterName(), Self: s.Self, ClusterVersion: m.ClusterVersion, CatalogReplicas: m.Catalog.Replicas, CatalogGroup: m.Catalog.Id, Settled: s.judged == m && s.atRest}
	cluster.CatalogArbiter = m.Catalog.Arbiter
	cluster.Settings = m.Settings()
	cluster.MaxReportAge = reportLife(m).Milliseconds()
	if from := m.Restored(); from.GetCluster() != 0 {
		cluster.RestoredFrom = &api.RestoredFrom{Cluster: fmt.Sprintf("%016x", from.Cluster), Began: from.Began, Until: from.Until}
	}
	for _, member := range m.Members {
		if member.Gone && member.Draining && !m.Needs(member.Id) {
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
			IgnoredFlags: m.IgnoredFlags(member), Speed: member.Speed,
		})
	}
	describeShards(cluster, m, s.leaders(m))
	for _, shard := range cluster.Shards {
		shard.LeaderUnknown = shard.Leader == 0 && slices.ContainsFunc(shard.Replicas, func(node uint64) bool { return s.awaited[node] })
	}
	return cluster
}

// judge finds out whether the cluster is settled. That takes a whole plan, which in a large cluster is too
// long for the control loop. The survey waits for it as it does for a node.
func (s *Surveyor) judge(m *catalog.Map) {
	id := s.surveyID
	s.awaited[judgement] = true
	s.Background.Post(func() {
		atRest := m.Settled() && !m.Draining()
		s.Loop.Post(func() {
			s.judged = m
			s.atRest = atRest
			if s.surveyID == id {
				s.markHeard(judgement)
			}
		})
	})
}

// describeShards lists successors as soon as one leads, whether or not the catalog has heard.
func describeShards(cluster *api.Cluster, m *catalog.Map, leaders map[uint64]uint64) {
	describe := func(groups ...*record.Placement) (shards []*api.Shard) {
		for _, p := range groups {
			first, last := catalog.Slots(p).Keys()
			shards = append(shards, &api.Shard{Id: p.Id, Leader: leaders[p.Id], Replicas: p.Replicas, Arbiter: p.Arbiter, FirstKey: first, LastKey: last})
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
