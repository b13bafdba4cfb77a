package rest

import (
	"math"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func getCluster(*call) *api.Request {
	return &api.Request{Op: &api.Request_GetCluster{GetCluster: &api.GetCluster{}}}
}

type drainRequest struct {
	Cancel bool `json:"cancel,omitempty" doc:"Cancels the drain, so that the node gets its share of replicas again."`
}

func drain(c *call, body *drainRequest) *api.Request {
	return &api.Request{Op: &api.Request_Drain{Drain: &api.Drain{Node: c.path("id"), Cancel: body.Cancel}}}
}

// Cluster is the state of the cluster as one node sees it.
type Cluster struct {
	ID              string   `json:"id"`
	Self            uint64   `json:"self" doc:"The node that answered."`
	Nodes           []Node   `json:"nodes"`
	Shards          []Shard  `json:"shards"`
	CatalogReplicas []uint64 `json:"catalogReplicas" doc:"The nodes that hold membership and deployments."`
	CatalogGroup    uint64   `json:"catalogGroup" doc:"The id of the Raft group of the catalog. Routes that take a shard id accept it."`
	CatalogArbiter  uint64   `json:"catalogArbiter,omitempty" doc:"Its arbiter, if it has one."`
	Moves           []Move   `json:"moves"`
	Settled         bool     `json:"settled" doc:"No move is under way, and none is needed."`
	ClusterVersion  uint32   `json:"clusterVersion,omitempty" doc:"The newest cluster version that all nodes know. The shards switch to it."`
	MaxReportAge    int64    `json:"maxReportAge,omitempty" doc:"Milliseconds by which the nodes' states and activities, the leaders and the queues may be out of date. Left out for up to 24 nodes, where they are current."`

	Settings Settings `json:"settings,omitzero"`

	Queues []JobQueue `json:"queues,omitempty" doc:"The job types that have waiting jobs or workers, the one with the oldest job first."`

	ZoneRisks    []ZoneRisk    `json:"zoneRisks,omitempty" doc:"The zones whose loss would now stop a shard or the catalog. Left out if no node has a zone."`
	RestoredFrom *RestoredFrom `json:"restoredFrom,omitempty" doc:"Left out unless the cluster began from a backup."`
	LossRepair   *LossRepair   `json:"lossRepair,omitempty" doc:"Left out unless an accepted loss is being repaired."`
}

// A LossRepair says why shards hold messages back after an accepted loss.
type LossRepair struct {
	LosingShards  []uint64 `json:"losingShards" doc:"The shards that have lost writes. Their messages wait, unless they cannot be repeats."`
	AwaitedShards []uint64 `json:"awaitedShards" doc:"The shards that have yet to report which of those messages they have delivered. If there are none, the catalog has yet to record the repair."`
}

func lossRepairOf(repair *api.LossRepair) *LossRepair {
	if repair == nil {
		return nil
	}
	return &LossRepair{ids(repair.LosingShards), ids(repair.AwaitedShards)}
}

// RestoredFrom describes the backup that a cluster began from.
type RestoredFrom struct {
	Cluster string       `json:"cluster" doc:"The id of the cluster that was backed up."`
	Time    Time         `json:"time" doc:"The backup has every write that was acknowledged before this."`
	Until   NullableTime `json:"until" doc:"It has none that was sent after this. Null for a full backup."`
}

func restoredFromOf(from *api.RestoredFrom) *RestoredFrom {
	if from == nil {
		return nil
	}
	return &RestoredFrom{from.Cluster, timeOf(from.Began), nullableTime(from.Until)}
}

// A JobQueue describes the jobs of one type that no worker holds.
type JobQueue struct {
	Type      string   `json:"type"`
	Waiting   uint64   `json:"waiting" doc:"Counted in the background, at up to 4,096 jobs a second on each shard."`
	Counting  bool     `json:"counting,omitempty" doc:"The first count is not finished, so there are more."`
	OldestAge int64    `json:"oldestAge" doc:"Milliseconds since the oldest was queued."`
	Idle      int64    `json:"idle" doc:"Milliseconds that jobs have been waiting since a worker last asked for them."`
	Unserved  bool     `json:"unserved" doc:"It has been idle for a minute. A worker that holds a job of its type has died, or has no room for more."`
	Workers   []string `json:"workers" doc:"The names of up to 20 workers that have polled in the last 70 s."`
	Held      uint64   `json:"held,omitempty" doc:"The jobs of this type that workers hold. A busy worker may not poll."`
	TenantID  string   `json:"tenantId,omitempty" doc:"Left out for the default tenant."`
}

func jobQueueOf(q *api.JobQueue) JobQueue {
	return JobQueue{q.Type, q.Waiting, q.Counting, q.OldestAge, q.Idle, q.Unserved(), append([]string{}, q.Workers...), q.Held, q.Tenant}
}

// A Move is the replacement of a shard by one or more successors, which take over its keys.
type Move struct {
	From    Shard   `json:"from"`
	To      []Shard `json:"to"`
	Catalog bool    `json:"catalog,omitempty" doc:"It is the catalog that moves, and the keys mean nothing."`
}

// A Node is a member of the cluster.
type Node struct {
	ID             uint64 `json:"id"`
	Address        string `json:"address" doc:"Where it serves HTTP."`
	GRPCAddress    string `json:"grpcAddress"`
	PeerAddress    string `json:"peerAddress"`
	State          string `json:"state" doc:"READY, RECOVERING or UNREACHABLE."`
	Detail         string `json:"detail,omitempty" doc:"Why it is not ready."`
	Machine        string `json:"machine"`
	Zone           string `json:"zone,omitempty"`
	Draining       bool   `json:"draining,omitempty" doc:"An operator has said that it is to hold no replicas."`
	Gone           bool   `json:"gone,omitempty" doc:"It has been silent for so long that its replicas are rebuilt on other nodes."`
	ClusterVersion uint32 `json:"clusterVersion,omitempty" doc:"The newest cluster version that the node knows and is allowed to run."`
	Speed          uint32 `json:"speed,omitempty" doc:"The speed of its cores by which keys are shared out, in percent of the mean. Left out until the cluster has had to weigh it."`
	Version        string `json:"version,omitempty" doc:"The version of its program. Left out while it is unreachable."`

	IgnoredFlags []string `json:"ignoredFlags,omitempty" doc:"Those of its flags that differ from the cluster's settings, and so have no effect."`

	Activity Activity `json:"activity,omitzero" doc:"Left out while it is unreachable."`
}

// Activity counts from a node's start. The activities of all nodes add up to the cluster's.
type Activity struct {
	Uptime        int64  `json:"uptime" doc:"Milliseconds. A rate is the growth of a count over the growth of this."`
	Started       uint64 `json:"started" doc:"Instances. This and the next three count what shards did while the node led them."`
	Completed     uint64 `json:"completed"`
	JobsCompleted uint64 `json:"jobsCompleted"`
	TimersFired   uint64 `json:"timersFired"`
	Refused       uint64 `json:"refused" doc:"Requests of its clients that got RESOURCE_EXHAUSTED or UNAVAILABLE."`
	Unknown       uint64 `json:"unknown" doc:"Requests of its clients that got UNKNOWN."`
}

func activityOf(a *api.Activity) Activity {
	if a == nil {
		return Activity{}
	}
	return Activity{a.Uptime, a.Started, a.Completed, a.JobsCompleted, a.TimersFired, a.Refused, a.Unknown}
}

// A Shard owns the instances in a range of keys.
type Shard struct {
	ID       uint64   `json:"id"`
	Leader   *uint64  `json:"leader" doc:"A node's id, or null while there is none."`
	Replicas []uint64 `json:"replicas"`
	FirstKey Key      `json:"firstKey"`
	LastKey  Key      `json:"lastKey" doc:"Inclusive."`

	TimerLateness int64  `json:"timerLateness" doc:"Milliseconds that its timers are behind. Zero while it has no leader."`
	Arbiter       uint64 `json:"arbiter,omitempty" doc:"A fourth node. A shard that has one needs any three of its four nodes."`
	LeaderUnknown bool   `json:"leaderUnknown,omitempty" doc:"The leader is null, but may be a live node that has not reported in time."`
}

func clusterOf(resp *api.Response) Cluster {
	c := resp.GetCluster()
	return Cluster{
		ID: c.GetId(), Self: c.GetSelf(), CatalogReplicas: ids(c.GetCatalogReplicas()), CatalogArbiter: c.GetCatalogArbiter(), Shards: list(c.GetShards(), shardOf),
		Nodes: list(c.GetNodes(), func(n *api.Node) Node {
			return Node{n.Id, n.Address, n.GrpcAddress, n.PeerAddress, n.State, n.Detail, n.Machine, n.Zone, n.Draining, n.Gone, n.ClusterVersion, n.Speed, n.Version, n.IgnoredFlags, activityOf(n.Activity)}
		}),
		CatalogGroup: c.GetCatalogGroup(), Settled: c.GetSettled(), ClusterVersion: c.GetClusterVersion(), Queues: list(c.GetQueues(), jobQueueOf),
		MaxReportAge: c.GetMaxReportAge(), RestoredFrom: restoredFromOf(c.GetRestoredFrom()), ZoneRisks: zoneRisksOf(c), Settings: SettingsOf(c.GetSettings()),
		LossRepair: lossRepairOf(c.GetLossRepair()),
		Moves:      list(c.GetMoves(), func(m *api.Move) Move { return Move{shardOf(m.From), list(m.To, shardOf), m.Catalog} }),
	}
}

func shardOf(s *api.Shard) Shard {
	shard := Shard{ID: s.Id, Replicas: ids(s.Replicas), FirstKey: Key(s.FirstKey), LastKey: Key(s.LastKey), LeaderUnknown: s.LeaderUnknown, Arbiter: s.Arbiter}
	if s.Leader != 0 {
		shard.Leader = &s.Leader
		shard.TimerLateness = s.TimerLateness
	}
	return shard
}

func listInstances(c *call) *api.Request {
	op := &api.ListInstances{Shard: c.path("id"), After: c.query("after"), Limit: uint32(min(c.query("limit"), math.MaxUint32))}
	return &api.Request{Op: &api.Request_ListInstances{ListInstances: op}}
}

// Keys is a page of a shard's instances.
type Keys struct {
	Keys []Key `json:"keys" doc:"Ascending, ended instances included. An empty page is the last."`
}

func keysOf(resp *api.Response) Keys {
	return Keys{list(resp.GetKeys().GetKeys(), func(key uint64) Key { return Key(key) })}
}
