package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

func init() { root.AddCommand(drainCommand()) }

func drainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain NODE",
		Short: "Move all replicas off a node, so that it can be stopped for good",
		Long: `Move all replicas off the node with this id or peer address, and wait until it holds none.
The node goes on answering requests until you stop it. Draining a dead node replaces its
replicas without waiting for --replace-after.

The drain goes on if this command is interrupted. --cancel gives the node its share of replicas again.`,
		Args: cobra.ExactArgs(1),
	}
	cancel := cmd.Flags().Bool("cancel", false, "have the node hold replicas again")
	noWait := cmd.Flags().Bool("no-wait", false, "return as soon as the drain has begun")
	remoteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		node, err := findNode(ctx, r, args[0])
		if err != nil {
			return err
		}
		if err := r.post(ctx, fmt.Sprintf("/api/v1/nodes/%d/drain", node), map[string]any{"cancel": *cancel}, nil); err != nil {
			return err
		}
		outcome := "is being drained: millrace status shows how far"
		wait := !*cancel && !*noWait
		if *cancel {
			outcome = "takes its share again"
		} else if wait {
			outcome = "holds nothing, and can be stopped"
			if err := awaitDrained(ctx, r, node); err != nil {
				return err
			}
		}
		return r.report(map[string]any{"node": node, "drained": wait}, func(w io.Writer) { fmt.Fprintf(w, "Node %d %s\n", node, outcome) })
	})
	return cmd
}

func findNode(ctx context.Context, r *remote, name string) (uint64, error) {
	if id, err := strconv.ParseUint(name, 10, 64); err == nil {
		return id, nil
	}
	var cluster rest.Cluster
	if err := r.get(ctx, &cluster, "/api/v1/cluster"); err != nil {
		return 0, err
	}
	for _, n := range cluster.Nodes {
		if n.PeerAddress == name {
			return n.ID, nil
		}
	}
	return 0, fmt.Errorf("no node has the id or the peer address %q: millrace status lists them", name)
}

func awaitDrained(ctx context.Context, r *remote, node uint64) error {
	for {
		var cluster rest.Cluster
		if err := r.get(ctx, &cluster, "/api/v1/cluster"); err != nil {
			return fmt.Errorf("the drain goes on, but cannot be watched: %w", err)
		}
		unaware := slices.ContainsFunc(cluster.Nodes, func(n rest.Node) bool { return n.ID == node && !n.Draining })
		if !unaware && !holdsAny(cluster, node) {
			return nil
		}
		if lacksNodes(cluster) {
			return fmt.Errorf("node %d still holds replicas, and too few others are left to take them: add a node, and the drain will go on, or give --cancel", node)
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("node %d still holds replicas, and the drain goes on: %w", node, ctx.Err())
		case <-time.After(500 * time.Millisecond):
		}
	}
}

// lacksNodes reports whether a drain cannot end, because nodes have been given up for dead since it was accepted.
func lacksNodes(c rest.Cluster) bool {
	staying := 0
	stuck := false
	for _, n := range c.Nodes {
		if !n.Draining && !n.Gone {
			staying++
		}
		stuck = stuck || n.Draining && holdsAny(c, n.ID)
	}
	return stuck && len(c.Moves) == 0 && staying < len(c.CatalogReplicas)
}

func holdsAny(c rest.Cluster, node uint64) bool {
	shards := slices.Clone(c.Shards)
	for _, move := range c.Moves {
		shards = append(append(shards, move.From), move.To...)
	}
	shards = append(shards, rest.Shard{Replicas: c.CatalogReplicas, Arbiter: c.CatalogArbiter})
	return slices.ContainsFunc(shards, func(s rest.Shard) bool { return s.Arbiter == node || slices.Contains(s.Replicas, node) })
}
