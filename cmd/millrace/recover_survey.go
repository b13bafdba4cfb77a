package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/platform/nap"
	"github.com/millrace-io/millrace/internal/raft/replica"
)

// surveyRunningNodes describes the cluster once every node that runs can say whether its replicas wait, or after --timeout.
// A node that is only slow to start would otherwise be given up, or be left waiting.
func surveyRunningNodes(ctx context.Context, r *remote, gone []uint64) (rest.Cluster, error) {
	var named []uint64
	for deadline := time.Now().Add(r.timeout); ; nap.For(ctx, recheckAfter) {
		var cluster rest.Cluster
		// Survivors may be silent until they have had their orders; see nodesUp.
		if err := r.get(ctx, &cluster, "/api/v1/cluster"); err != nil || len(withoutQuorum(cluster, gone)) > 0 || time.Now().After(deadline) {
			return cluster, err
		}
		slow := append(listeningNodes(ctx, cluster, without(absentNodes(cluster), gone)), openingNodes(ctx, r, cluster)...)
		if len(slow) == 0 {
			return cluster, nil
		}
		if !slices.Equal(slow, named) {
			named = slow
			fmt.Fprintf(os.Stderr, "Waiting for nodes %v, which are running but have not reported on all their replicas.\n", slow)
		}
	}
}

// listeningNodes returns those of some nodes whose addresses take connections.
func listeningNodes(ctx context.Context, cluster rest.Cluster, among []uint64) []uint64 {
	ids := make([]uint64, len(cluster.Nodes))
	var dialing sync.WaitGroup
	for i, n := range cluster.Nodes {
		if slices.Contains(among, n.ID) {
			dialing.Go(func() {
				if socket, err := (&net.Dialer{Timeout: recheckAfter}).DialContext(ctx, "tcp", n.Address); err == nil {
					ids[i] = n.ID
					_ = socket.Close()
				}
			})
		}
	}
	dialing.Wait()
	return without(ids, []uint64{0})
}

// openingNodes returns the nodes that have yet to open one of their replicas.
func openingNodes(ctx context.Context, r *remote, cluster rest.Cluster) (ids []uint64) {
	for _, n := range cluster.Nodes {
		if n.State == "RECOVERING" && slices.ContainsFunc(allGroups(cluster), func(group rest.Shard) bool {
			if !slices.Contains(group.Replicas, n.ID) {
				return false
			}
			found := askReplica(ctx, r, n, group.ID).Replica
			return found != nil && found.WhyNotReady == replica.OpeningItsStore
		}) {
			ids = append(ids, n.ID)
		}
	}
	return ids
}
