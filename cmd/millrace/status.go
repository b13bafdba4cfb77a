package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

func init() { root.AddCommand(statusCommand()) }

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the nodes, the shards, their balance and the moves under way",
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
	leads := map[uint64]int{}
	holds := map[uint64]int{}
	slots := map[uint64]float64{}
	var leaderless []rest.Shard
	for _, shard := range c.Shards {
		if shard.Leader == nil {
			leaderless = append(leaderless, shard)
		} else {
			leads[*shard.Leader]++
			slots[*shard.Leader] += keyShare(shard)
		}
		for _, node := range shard.Replicas {
			holds[node]++
		}
	}
	fmt.Fprintf(w, "Cluster %s, as node %d sees it: %d of %d shards have a leader\n\n", c.ID, c.Self, len(c.Shards)-len(leaderless), len(c.Shards))
	if from := c.RestoredFrom; from != nil {
		fmt.Fprintf(w, "It was restored from a backup of cluster %s, which has the writes up to %s.\n\n", from.Cluster, from.Time)
	}
	tableRow(w, "NODE", "HTTP", "GRPC", "LEADS", "OF KEYS", "HOLDS", "VERSION", "ZONE", "STATE")
	for _, n := range c.Nodes {
		tableRow(w, n.ID, n.Address, n.GRPCAddress, leads[n.ID], fmt.Sprintf("%.1f%%", 100*slots[n.ID]), holds[n.ID], cmp.Or(n.Version, "-"), cmp.Or(n.Zone, "-"), describeMember(c, n))
	}
	describeBalance(w, c, slots)
	describeSettings(w, c)
	describeZoneRisks(w, c)
	describeUnserved(w, c)
	describeLossRepair(w, c)
	for _, shard := range leaderless {
		fmt.Fprintf(w, "Shard %d has no leader; its replicas are on nodes %v\n", shard.ID, shard.Replicas)
	}
}

func describeZoneRisks(w io.Writer, c rest.Cluster) {
	for _, risk := range c.ZoneRisks {
		zone := fmt.Sprintf("zone %q", risk.Zone)
		if risk.Zone == "" {
			zone = "the nodes without a zone"
		}
		stopped := fmt.Sprintf("%d of %d shards", len(risk.Shards), len(c.Shards))
		if risk.Catalog {
			stopped += " and the catalog"
		}
		share := 0.0
		for _, shard := range c.Shards {
			if slices.Contains(risk.Shards, shard.ID) {
				share += keyShare(shard)
			}
		}
		fmt.Fprintf(w, "Warning: the loss of %s would stop %s, and so %.0f%% of the keys.\n", zone, stopped, 100*share)
	}
	if len(c.ZoneRisks) > 0 {
		fmt.Fprintln(w, "To go on without such a zone, `millrace recover` would lose the writes that only it has, which after a cut are all since the cut. "+
			"Keep nodes up in three zones, or run a standby.")
	}
}

func keyShare(shard rest.Shard) float64 { return float64(shard.LastKey-shard.FirstKey) / math.MaxInt64 }

func describeMember(c rest.Cluster, n rest.Node) string {
	state := n.State
	switch {
	case n.Draining && holdsAny(c, n.ID):
		state += ", draining"
	case n.Draining:
		state += ", drained"
	case n.Gone:
		state += ", given up"
	}
	if n.Speed != 0 {
		state += fmt.Sprintf(", speed %d%%", n.Speed)
	}
	if n.ClusterVersion > c.ClusterVersion {
		state += fmt.Sprintf(", knows cluster version %d and runs %d", n.ClusterVersion, c.ClusterVersion)
	}
	if n.Detail != "" {
		state += ": " + n.Detail
	}
	return state
}

func describeBalance(w io.Writer, c rest.Cluster, shares map[uint64]float64) {
	sharing := 0
	most := 0.0
	for _, n := range c.Nodes {
		most = max(most, shares[n.ID])
		if !n.Draining && !n.Gone {
			sharing++
		}
	}
	outlook := "More moves will follow"
	if c.Settled {
		outlook = "No move is needed"
	} else if lacksNodes(c) {
		outlook = "A drain cannot end until a node is added or returns"
	}
	fmt.Fprintf(w, "\nThe busiest node leads %.2f times the mean share of keys. %s.\n", most*float64(sharing), outlook)
	for _, move := range c.Moves {
		if move.Catalog {
			fmt.Fprintf(w, "The catalog is moving from nodes %v to %v\n", move.From.Replicas, move.To[0].Replicas)
			continue
		}
		var successors []string
		for _, successor := range move.To {
			successors = append(successors, fmt.Sprintf("%d (%.1f%%) on %v", successor.ID, 100*keyShare(successor), successor.Replicas))
		}
		fmt.Fprintf(w, "Shard %d on nodes %v is becoming %s\n", move.From.ID, move.From.Replicas, strings.Join(successors, ", "))
	}
}
