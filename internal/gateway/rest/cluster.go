package rest

import (
	"net"
	"strconv"

	"github.com/millrace-io/millrace/internal/api"
)

// camundaVersion is the version of the API that /v2 follows. Clients choose
// their features by the versions in the topology, so it is not Millrace's own.
const camundaVersion = "8.8.0"

func getCluster(*call) *api.Request {
	return &api.Request{Op: &api.Request_GetCluster{GetCluster: &api.GetCluster{}}}
}

// Cluster is one node's picture of the cluster.
type Cluster struct {
	ID              string   `json:"id"`
	Self            uint64   `json:"self" doc:"The node that answered."`
	Nodes           []Node   `json:"nodes"`
	Shards          []Shard  `json:"shards"`
	CatalogReplicas []uint64 `json:"catalogReplicas" doc:"The nodes that hold membership and deployments."`
}

// A Node is a member of the cluster.
type Node struct {
	ID          uint64 `json:"id"`
	Address     string `json:"address" doc:"Where it serves HTTP."`
	GRPCAddress string `json:"grpcAddress"`
	PeerAddress string `json:"peerAddress"`
	State       string `json:"state" doc:"READY, RECOVERING or UNREACHABLE."`
	Detail      string `json:"detail,omitempty" doc:"Why it is not ready."`
	Machine     string `json:"machine"`
	Zone        string `json:"zone,omitempty"`
}

// A Shard owns the instances in a range of keys.
type Shard struct {
	ID       uint64   `json:"id"`
	Leader   *uint64  `json:"leader" doc:"A node's id, or null while there is none."`
	Replicas []uint64 `json:"replicas"`
	FirstKey Key      `json:"firstKey"`
	LastKey  Key      `json:"lastKey" doc:"Inclusive."`
}

func clusterOf(resp *api.Response) Cluster {
	c := resp.GetCluster()
	return Cluster{
		ID: c.GetId(), Self: c.GetSelf(), CatalogReplicas: ids(c.GetCatalogReplicas()), Shards: list(c.GetShards(), shardOf),
		Nodes: list(c.GetNodes(), func(n *api.Node) Node {
			return Node{n.Id, n.Address, n.GrpcAddress, n.PeerAddress, n.State, n.Detail, n.Machine, n.Zone}
		}),
	}
}

func shardOf(s *api.Shard) Shard {
	shard := Shard{ID: s.Id, Replicas: ids(s.Replicas), FirstKey: Key(s.FirstKey), LastKey: Key(s.LastKey)}
	if s.Leader != 0 {
		shard.Leader = &s.Leader
	}
	return shard
}

func listInstances(c *call) *api.Request {
	return &api.Request{Op: &api.Request_ListInstances{ListInstances: &api.ListInstances{Shard: c.path("id"), After: c.query("after")}}}
}

// Keys is a page of a shard's instances.
type Keys struct {
	Keys []Key `json:"keys" doc:"Ascending, ended instances included. An empty page is the last."`
}

func keysOf(resp *api.Response) Keys {
	return Keys{list(resp.GetKeys().GetKeys(), func(key uint64) Key { return Key(key) })}
}

// topology is the cluster in Camunda's words: a node is a broker and a shard a partition.
type topology struct {
	Brokers               []broker `json:"brokers"`
	ClusterID             string   `json:"clusterId"`
	ClusterSize           int      `json:"clusterSize"`
	PartitionsCount       int      `json:"partitionsCount"`
	ReplicationFactor     int      `json:"replicationFactor"`
	GatewayVersion        string   `json:"gatewayVersion" doc:"The version of Camunda's API that is followed."`
	LastCompletedChangeID string   `json:"lastCompletedChangeId" doc:"Always -1."`
}

type broker struct {
	NodeID     uint64      `json:"nodeId"`
	Host       string      `json:"host"`
	Port       int         `json:"port" doc:"Where it serves gRPC."`
	Partitions []partition `json:"partitions"`
	Version    string      `json:"version"`
}

type partition struct {
	PartitionID uint64 `json:"partitionId"`
	Role        string `json:"role" doc:"leader or follower."`
	Health      string `json:"health" doc:"healthy or unhealthy."`
}

func topologyOf(resp *api.Response) topology {
	c := resp.GetCluster()
	t := topology{
		ClusterID: c.GetId(), ClusterSize: len(c.GetNodes()), PartitionsCount: len(c.GetShards()),
		GatewayVersion: camundaVersion, LastCompletedChangeID: "-1",
	}
	held := map[uint64][]*api.Shard{}
	for _, s := range c.GetShards() {
		t.ReplicationFactor = max(t.ReplicationFactor, len(s.Replicas))
		for _, node := range s.Replicas {
			held[node] = append(held[node], s)
		}
	}
	t.Brokers = list(c.GetNodes(), func(n *api.Node) broker { return brokerOf(n, held[n.Id]) })
	return t
}

func brokerOf(n *api.Node, shards []*api.Shard) broker {
	// A node that has not told its address yet gets an empty host and port zero.
	host, portText, _ := net.SplitHostPort(n.GrpcAddress)
	port, _ := strconv.Atoi(portText)
	return broker{NodeID: n.Id, Host: host, Port: port, Version: camundaVersion, Partitions: list(shards, func(s *api.Shard) partition {
		p := partition{PartitionID: s.Id, Role: "follower", Health: "unhealthy"}
		if s.Leader == n.Id {
			p.Role = "leader"
		}
		if s.Leader != 0 && n.State == "READY" {
			p.Health = "healthy"
		}
		return p
	})}
}
