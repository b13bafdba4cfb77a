package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

// A strandedGroup is a shard, or the catalog, that has no quorum without some nodes. With an arbiter, a quorum is three of its four nodes.
type strandedGroup struct {
	rest.Shard
	Left []uint64
}

// withoutQuorum returns those groups, the catalog first.
func withoutQuorum(cluster rest.Cluster, gone []uint64) (stranded []strandedGroup) {
	for _, group := range allGroups(cluster) {
		left := without(group.Replicas, gone)
		if 2*len(left) <= len(group.Replicas) || len(left) < len(group.Replicas) && slices.Contains(gone, group.Arbiter) {
			stranded = append(stranded, strandedGroup{group, left})
		}
	}
	return stranded
}

// recoverSurvivors explains what going on without some nodes costs, and does so if told to. It ends the other waits too.
func recoverSurvivors(ctx context.Context, r *remote, cluster rest.Cluster, waiting []waitingShard, accept bool, gone []uint64) error {
	for _, n := range cluster.Nodes {
		if n.State != "UNREACHABLE" && slices.Contains(gone, n.ID) {
			return fmt.Errorf("nothing was done, because node %d answers: stop it, or leave it out of --gone", n.ID)
		}
	}
	stranded := withoutQuorum(cluster, gone)
	waiting = slices.DeleteFunc(waiting, func(s waitingShard) bool {
		return slices.ContainsFunc(stranded, func(g strandedGroup) bool { return g.ID == s.ID })
	})
	all := slices.Clone(waiting)
	for _, g := range stranded {
		all = append(all, waitingShard{ID: g.ID, Replicas: askReplicas(ctx, r, cluster, g.Shard), Recoverable: len(g.Left) > 0})
	}
	if err := r.report(all, func(w io.Writer) {
		describeWaiting(w, cluster, waiting)
		describeStranded(w, cluster, stranded)
	}); err != nil {
		return err
	}
	var unnamed []uint64
	if at := slices.IndexFunc(all, func(s waitingShard) bool { return s.ID == cluster.CatalogGroup }); at >= 0 {
		unnamed = without(absentNodes(cluster), all[at].givenUp(gone))
	}
	switch {
	case len(without(cluster.CatalogReplicas, gone)) == 0 || !slices.ContainsFunc(all, func(s waitingShard) bool { return s.Recoverable }):
		return errors.New("nothing was done, because no replica is left to go on with")
	case !accept:
		return fmt.Errorf(`nothing was done.
If nodes %v can be started with their data, do that: it loses nothing. If they are gone for good, make sure
that they stay down, and run this again with --gone %s --accept-data-loss`, gone, joinIDs(gone))
	case len(unnamed) > 0:
		return fmt.Errorf(unnamedNodes, unnamed)
	}
	if err := orderSurvivors(ctx, r, gone); err != nil {
		return err
	}
	if !r.asJSON {
		fmt.Fprintf(r.out, "Those that have a replica go on, and are being copied to other nodes.\n"+
			"Start nodes %v again only on empty data folders.\n"+keepOldFolders, gone)
	}
	return nil
}

func describeStranded(w io.Writer, cluster rest.Cluster, stranded []strandedGroup) {
	for _, g := range stranded {
		name := fmt.Sprintf("Shard %d, with keys %d to %d,", g.ID, g.FirstKey, g.LastKey)
		if g.ID == cluster.CatalogGroup {
			name = "The catalog"
		}
		if len(g.Left) > 1 {
			fmt.Fprintf(w, "%s has lost a replica and its arbiter, and is left on %s. It loses nothing unless one of those waits.\n", name, describeNodes(cluster, g.Left))
		} else if len(g.Left) > 0 {
			fmt.Fprintf(w, "%s has no quorum, and is left on %s.\n", name, describeNodes(cluster, g.Left))
		} else {
			fmt.Fprintf(w, "%s has no replica left. Restore a backup, or start empty nodes at its addresses and run this again.\n", name)
		}
	}
	fmt.Fprint(w, `At stake are their latest writes, which the replica that is left may lack: started instances may vanish,
journals may go back, messages may be dropped or come again, and jobs and timers may run again.
`)
}

// orderSurvivors gives orders until no group lacks a quorum or waits. A replica that waits takes two.
func orderSurvivors(ctx context.Context, r *remote, gone []uint64) error {
	const ordersAtOnce = 16
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	var refusal error
	var before []lossOrder
	for {
		var cluster rest.Cluster
		if err := r.get(ctx, &cluster, "/api/v1/cluster"); err != nil {
			return errors.Join(fmt.Errorf("some shards may still wait: run this again: %w", err), refusal)
		}
		orders := dueOrders(ctx, r, cluster, gone)
		if len(orders)+len(before) == 0 {
			return nil
		}
		var giving errgroup.Group
		giving.SetLimit(ordersAtOnce)
		for _, order := range orders {
			giving.Go(func() error {
				return r.attempt(ctx, order.address, acceptCall(order.group, gone), new(rest.AcceptedLoss))
			})
		}
		if err := giving.Wait(); ctx.Err() == nil {
			refusal = err
		}
		select {
		case <-time.After(recheckAfter):
		case <-ctx.Done():
		}
	}
}

// A lossOrder is for one node's replica of a group.
type lossOrder struct {
	group   uint64
	address string
}

// dueOrders returns only the catalog's while that has any, since it records the others.
func dueOrders(ctx context.Context, r *remote, cluster rest.Cluster, gone []uint64) (orders []lossOrder) {
	stranded := withoutQuorum(cluster, gone)
	up := nodesUp(ctx, r, cluster, gone)
	for _, g := range stranded {
		for i, n := range cluster.Nodes {
			if slices.Contains(g.Left, n.ID) && up[i] {
				orders = append(orders, lossOrder{g.ID, n.Address})
			}
		}
	}
	for _, shard := range findWaiting(ctx, r, cluster, allGroups(cluster), replicaEvidence.waitsOrIsOrdered) {
		for _, e := range shard.Replicas {
			if e.waitsOrIsOrdered() && shard.Recoverable {
				orders = append(orders, lossOrder{shard.ID, e.address})
			}
		}
	}
	if ofCatalog := slices.DeleteFunc(slices.Clone(orders), func(o lossOrder) bool { return o.group != cluster.CatalogGroup }); len(ofCatalog) > 0 {
		return ofCatalog
	}
	return orders
}

// nodesUp says which of the cluster's nodes can take an order. One that has been left behind
// on the earlier build of an upgrade is silent to the others, but answers its clients.
func nodesUp(ctx context.Context, r *remote, cluster rest.Cluster, gone []uint64) []bool {
	ctx, cancel := context.WithTimeout(ctx, 2*recheckAfter)
	defer cancel()
	up := make([]bool, len(cluster.Nodes))
	groups := allGroups(cluster)
	var asking sync.WaitGroup
	for i, n := range cluster.Nodes {
		up[i] = n.State != "UNREACHABLE"
		held := slices.IndexFunc(groups, func(g rest.Shard) bool { return slices.Contains(g.Replicas, n.ID) })
		if !up[i] && held >= 0 && !slices.Contains(gone, n.ID) {
			asking.Go(func() { up[i] = askReplica(ctx, r, rest.Node{Address: n.Address}, groups[held].ID).Replica != nil })
		}
	}
	asking.Wait()
	return up
}
