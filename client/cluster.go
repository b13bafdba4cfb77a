package client

import (
	"context"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// Cluster is the state of the cluster as one node sees it.
type Cluster struct {
	ID string
	// Self is the node that answered.
	Self   int64
	Nodes  []Node
	Shards []Shard
	// CatalogReplicas are the nodes that hold membership and deployments.
	CatalogReplicas []int64
	// Settled says that no shard is splitting or moving, and none is about to.
	Settled bool
}

// A Node is a member of the cluster.
type Node struct {
	ID int64
	// Address is where it serves HTTP.
	Address     string
	GRPCAddress string
	PeerAddress string
	// State is READY, RECOVERING or UNREACHABLE, and Detail says why it is not ready.
	State, Detail string
	Machine, Zone string
}

// A Shard owns the instances with keys from FirstKey to LastKey, inclusive. When it splits
// or moves, shards with new ids take its place.
type Shard struct {
	ID int64
	// Leader is a node's id, or zero while there is none.
	Leader            int64
	Replicas          []int64
	FirstKey, LastKey int64
}

// Cluster describes the nodes and shards.
func (c *Client) Cluster(ctx context.Context) (Cluster, error) {
	resp, err := c.call(ctx, &api.Request{Op: &api.Request_GetCluster{GetCluster: &api.GetCluster{}}}, 0)
	cluster := resp.GetCluster()
	return Cluster{
		ID: cluster.GetId(), Self: int64(cluster.GetSelf()), CatalogReplicas: signed(cluster.GetCatalogReplicas()), Settled: cluster.GetSettled(),
		Nodes: convert(cluster.GetNodes(), func(n *api.Node) Node {
			return Node{
				ID: int64(n.Id), Address: n.Address, GRPCAddress: n.GrpcAddress, PeerAddress: n.PeerAddress,
				State: n.State, Detail: n.Detail, Machine: n.Machine, Zone: n.Zone,
			}
		}),
		Shards: convert(cluster.GetShards(), func(s *api.Shard) Shard {
			return Shard{ID: int64(s.Id), Leader: int64(s.Leader), Replicas: signed(s.Replicas), FirstKey: int64(s.FirstKey), LastKey: int64(s.LastKey)}
		}),
	}, err
}

// ShardInstances returns a page of the keys above after that a shard holds, in
// order and with ended instances included. An empty page is the last.
func (c *Client) ShardInstances(ctx context.Context, shard, after int64) ([]int64, error) {
	op := &api.ListInstances{Shard: uint64(shard), After: uint64(after)}
	resp, err := c.call(ctx, &api.Request{Op: &api.Request_ListInstances{ListInstances: op}}, 0)
	return signed(resp.GetKeys().GetKeys()), err
}
