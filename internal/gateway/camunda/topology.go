package camunda

import (
	"net"
	"strconv"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// Topology is the cluster: a node is a broker and a shard a partition.
type Topology struct {
	Brokers               []Broker `json:"brokers"`
	ClusterID             string   `json:"clusterId"`
	ClusterSize           int      `json:"clusterSize"`
	PartitionsCount       int      `json:"partitionsCount"`
	ReplicationFactor     int      `json:"replicationFactor"`
	GatewayVersion        string   `json:"gatewayVersion" doc:"The version of Camunda's API that is followed."`
	LastCompletedChangeID string   `json:"lastCompletedChangeId" doc:"Always -1."`
}

// A Broker is a node.
type Broker struct {
	NodeID     uint64      `json:"nodeId"`
	Host       string      `json:"host"`
	Port       int         `json:"port" doc:"Where it serves gRPC."`
	Partitions []Partition `json:"partitions"`
	Version    string      `json:"version"`
	BrokerID   string      `json:"brokerId" doc:"The same as nodeId."`
}

// A Partition is a node's replica of a shard.
type Partition struct {
	PartitionID uint64 `json:"partitionId"`
	Role        string `json:"role" doc:"leader or follower."`
	Health      string `json:"health" doc:"healthy or unhealthy."`
	State       string `json:"state" doc:"Always active."`
}

// The values of a Partition's members.
const (
	Leader, Follower   = "leader", "follower"
	Healthy, Unhealthy = "healthy", "unhealthy"
)

// TopologyOf translates the answer to api.GetCluster.
func TopologyOf(resp *api.Response) Topology {
	c := resp.GetCluster()
	t := Topology{
		ClusterID: c.GetId(), ClusterSize: len(c.GetNodes()), PartitionsCount: len(c.GetShards()),
		GatewayVersion: Version, LastCompletedChangeID: "-1",
	}
	held := map[uint64][]*api.Shard{}
	for _, s := range c.GetShards() {
		t.ReplicationFactor = max(t.ReplicationFactor, len(s.Replicas))
		for _, node := range s.Replicas {
			held[node] = append(held[node], s)
		}
	}
	t.Brokers = List(c.GetNodes(), func(n *api.Node) Broker { return brokerOf(n, held[n.Id]) })
	return t
}

func brokerOf(n *api.Node, shards []*api.Shard) Broker {
	// A node that has not told its address yet gets an empty host and port zero.
	host, portText, _ := net.SplitHostPort(n.GrpcAddress)
	port, _ := strconv.Atoi(portText)
	return Broker{NodeID: n.Id, BrokerID: strconv.FormatUint(n.Id, 10), Host: host, Port: port, Version: Version, Partitions: List(shards, func(s *api.Shard) Partition {
		p := Partition{PartitionID: s.Id, Role: Follower, Health: Unhealthy, State: "active"}
		if s.Leader == n.Id {
			p.Role = Leader
		}
		if s.Leader != 0 && n.State == "READY" {
			p.Health = Healthy
		}
		return p
	})}
}
