package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

func init() { root.AddCommand(statusCommand()) }

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the nodes and shards of the cluster",
		Args:  cobra.NoArgs,
	}
	remoteCommand(cmd, func(ctx context.Context, r *remote, _ []string) error {
		var cluster rest.Cluster
		if err := r.get(ctx, &cluster, "/api/v1/cluster"); err != nil {
			return err
		}
		return r.report(cluster, func(w io.Writer) { describeCluster(w, cluster) })
	})
	return cmd
}

func describeCluster(w io.Writer, c rest.Cluster) {
	leads, holds := map[uint64]int{}, map[uint64]int{}
	var leaderless []rest.Shard
	for _, shard := range c.Shards {
		if shard.Leader == nil {
			leaderless = append(leaderless, shard)
		} else {
			leads[*shard.Leader]++
		}
		for _, node := range shard.Replicas {
			holds[node]++
		}
	}
	fmt.Fprintf(w, "Cluster %s, as node %d sees it: %d of %d shards have a leader\n\n", c.ID, c.Self, len(c.Shards)-len(leaderless), len(c.Shards))
	tableRow(w, "NODE", "HTTP", "GRPC", "LEADS", "HOLDS", "STATE")
	for _, n := range c.Nodes {
		state := n.State
		if n.Detail != "" {
			state += ": " + n.Detail
		}
		tableRow(w, n.ID, n.Address, n.GRPCAddress, leads[n.ID], holds[n.ID], state)
	}
	for _, shard := range leaderless {
		fmt.Fprintf(w, "Shard %d has no leader; its replicas are on nodes %v\n", shard.ID, shard.Replicas)
	}
}
