package zeebe

import (
	"github.com/millrace-io/millrace/internal/gateway/camunda"
	"github.com/millrace-io/millrace/internal/gateway/zeebepb"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func topologyRequest(*zeebepb.Nothing) (*api.Request, error) {
	return &api.Request{Op: &api.Request_GetCluster{GetCluster: new(api.GetCluster)}}, nil
}

func topologyReply(_ *zeebepb.Nothing, resp *api.Response) *zeebepb.Cluster {
	t := camunda.TopologyOf(resp)
	return &zeebepb.Cluster{
		Id: t.ClusterID, Size: int32(t.ClusterSize), Partitions: int32(t.PartitionsCount), ReplicationFactor: int32(t.ReplicationFactor),
		Version: t.GatewayVersion, Brokers: camunda.List(t.Brokers, brokerOf),
	}
}

func brokerOf(b camunda.Broker) *zeebepb.Broker {
	return &zeebepb.Broker{Id: int32(b.NodeID), Host: b.Host, Port: int32(b.Port), Version: b.Version, Partitions: camunda.List(b.Partitions, partitionOf)}
}

func partitionOf(p camunda.Partition) *zeebepb.Partition {
	partition := &zeebepb.Partition{Id: int32(p.PartitionID)}
	if p.Role != camunda.Leader {
		partition.Role = zeebepb.Partition_FOLLOWER
	}
	if p.Health != camunda.Healthy {
		partition.Health = zeebepb.Partition_UNHEALTHY
	}
	return partition
}
