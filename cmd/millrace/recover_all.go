package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

// recheckAfter is the pause between two polls of the cluster. A replica that waits in only one of
// them was merely exchanging messages with its peers.
const recheckAfter = time.Second

const unnamedNodes = "nothing was done, because the catalog may have lost changes that only nodes %v have: bring them back, or name them with --gone"

// A waitingShard is a shard, or the catalog, of which some replica waits.
type waitingShard struct {
	ID       uint64            `json:"id"`
	Replicas []replicaEvidence `json:"replicas"`
	// Recoverable says that a quorum of the replicas is up. Without one, accepting a loss would not
	// help.
	Recoverable bool `json:"recoverable"`
}

// givenUp returns the nodes that may be down when the shard's loss is accepted.
func (s waitingShard) givenUp(gone []uint64) []uint64 {
	nodes := slices.Clone(gone)
	for _, e := range s.Replicas {
		nodes = append(nodes, e.Node)
		if e.waits() {
			nodes = append(nodes, e.Replica.WaitsFor...)
		}
	}
	return nodes
}

// replicaEvidence is what one node says of its replica. Replica is nil if the node did not answer.
type replicaEvidence struct {
	Node    uint64        `json:"node"`
	Replica *rest.Replica `json:"replica"`
	address string
}

func (e replicaEvidence) waits() bool { return e.Replica != nil && e.Replica.Waiting }

func (e replicaEvidence) waitsOrIsOrdered() bool {
	return e.waits() || e.Replica != nil && e.Replica.Ordered
}

func (e replicaEvidence) hasData() bool {
	return e.Replica != nil && max(e.Replica.Applied, e.Replica.LastIndex) > 0
}

// recoverAll explains what every waiting shard stands to lose, and accepts that if told to.
func recoverAll(ctx context.Context, r *remote, accept bool, gone []uint64) error {
	cluster, err := surveyRunningNodes(ctx, r, gone)
	if err != nil {
		return err
	}
	if !accept && !r.asJSON {
		describeLossRepair(r.out, cluster)
	}
	shards := findWaiting(ctx, r, cluster, allGroups(cluster), replicaEvidence.waits)
	if len(withoutQuorum(cluster, gone)) > 0 {
		return recoverSurvivors(ctx, r, cluster, shards, accept, gone)
	}
	if absent := absentNodes(cluster); len(shards) == 0 && len(withoutQuorum(cluster, absent)) > 0 {
		return recoverSurvivors(ctx, r, cluster, nil, false, absent)
	}
	if len(shards) == 0 {
		return errors.New("no replica on a reachable node waits for others, so there is nothing to recover")
	}
	if err := r.report(shards, func(w io.Writer) { describeWaiting(w, cluster, shards) }); err != nil {
		return err
	}
	if !accept {
		return errors.New(`nothing was done.

If the missing nodes can be started with their data, do that: it loses nothing. To go on without them
and accept the losses above, run this again with --accept-data-loss. Any node that is shown as down must
then be started on an empty data folder`)
	}
	shards = slices.DeleteFunc(shards, func(s waitingShard) bool { return !s.Recoverable })
	if len(shards) == 0 {
		return errors.New("none of the waiting shards has a quorum of its replicas up: start more of their nodes first, or name those with --gone")
	}
	if unnamed := without(absentNodes(cluster), shards[0].givenUp(gone)); shards[0].ID == cluster.CatalogGroup && len(unnamed) > 0 {
		return fmt.Errorf(unnamedNodes, unnamed)
	}
	if err := acceptAllLosses(ctx, r, cluster, shards, gone); err != nil {
		return err
	}
	if !r.asJSON {
		fmt.Fprintf(r.out, "%d shards no longer wait. Start the nodes that are shown as down again only on empty data folders.\n%s", len(shards), keepOldFolders+catalogComesFirst)
	}
	return nil
}

// allGroups returns the catalog, the shards, and the successors of the moves under way. The catalog is
// recovered first, because it records the losses of the others.
func allGroups(cluster rest.Cluster) []rest.Shard {
	groups := append([]rest.Shard{{ID: cluster.CatalogGroup, Replicas: cluster.CatalogReplicas, Arbiter: cluster.CatalogArbiter}}, cluster.Shards...)
	for _, move := range cluster.Moves {
		groups = append(groups, move.To...)
	}
	return groups
}

func findWaiting(ctx context.Context, r *remote, cluster rest.Cluster, groups []rest.Shard, waits func(replicaEvidence) bool) []waitingShard {
	nodes := map[uint64]rest.Node{}
	for _, n := range cluster.Nodes {
		nodes[n.ID] = n
	}
	var waiting []waitingShard
	for _, group := range groups {
		if !slices.ContainsFunc(group.Replicas, func(id uint64) bool { return nodes[id].State == "RECOVERING" }) {
			continue
		}
		shard := waitingShard{ID: group.ID, Replicas: askReplicas(ctx, r, cluster, group)}
		answered := 0
		for _, evidence := range shard.Replicas {
			if evidence.Replica != nil {
				answered++
			}
		}
		shard.Recoverable = 2*answered > len(group.Replicas)
		if slices.ContainsFunc(shard.Replicas, waits) {
			waiting = append(waiting, shard)
		}
	}
	return waiting
}

func askReplicas(ctx context.Context, r *remote, cluster rest.Cluster, group rest.Shard) (all []replicaEvidence) {
	for _, id := range group.Replicas {
		if at := slices.IndexFunc(cluster.Nodes, func(n rest.Node) bool { return n.ID == id }); at >= 0 {
			all = append(all, askReplica(ctx, r, cluster.Nodes[at], group.ID))
		}
	}
	return all
}

func askReplica(ctx context.Context, r *remote, node rest.Node, shard uint64) replicaEvidence {
	evidence := replicaEvidence{Node: node.ID, address: node.Address}
	if node.State == "UNREACHABLE" {
		return evidence
	}
	replica := new(rest.Replica)
	call := remoteCall{method: http.MethodGet, path: fmt.Sprintf("/api/v1/shards/%d/replica", shard)}
	if r.attempt(ctx, node.Address, call, replica) == nil {
		evidence.Replica = replica
	}
	return evidence
}

func describeWaiting(w io.Writer, cluster rest.Cluster, shards []waitingShard) {
	for _, shard := range shards {
		fmt.Fprintf(w, "Shard %d waits.\n", shard.ID)
		for _, e := range shard.Replicas {
			fmt.Fprintf(w, "  The replica on %s %s.\n", describeNodes(cluster, []uint64{e.Node}), describeEvidence(e.Replica))
		}
		if !shard.Recoverable {
			fmt.Fprint(w, "  Too few of its replicas are up for a quorum, so it is left alone.\n\n")
			continue
		}
		if !slices.ContainsFunc(shard.Replicas, replicaEvidence.hasData) {
			fmt.Fprint(w, "  No replica at hand has any of its log, so ALL that it held is at stake, and not only what came last.\n")
		}
		fmt.Fprintf(w, "  At stake are %s\n\n", strings.ReplaceAll(describeStake(cluster, shard.ID), "\n", "\n  "))
	}
}

func describeEvidence(replica *rest.Replica) string {
	switch {
	case replica == nil:
		return "is down"
	case !replica.Waiting:
		return fmt.Sprintf("trusts its disk, and has applied the log up to entry %d", replica.Applied)
	case replica.NeededIndex > replica.LastIndex:
		return fmt.Sprintf("%s. Its log ends at entry %d, and it has heard of one that reached %d", replica.WhyNotReady, replica.LastIndex, replica.NeededIndex)
	default:
		return fmt.Sprintf("%s. Its log ends at entry %d, and it has heard of none that is longer", replica.WhyNotReady, replica.LastIndex)
	}
}

// acceptAllLosses goes on until none of the given shards has waited for two polls, since a replica that
// has obeyed one order may need another when it has heard from its peers.
func acceptAllLosses(ctx context.Context, r *remote, cluster rest.Cluster, shards []waitingShard, gone []uint64) error {
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	groups := slices.DeleteFunc(allGroups(cluster), func(group rest.Shard) bool {
		return !slices.ContainsFunc(shards, func(s waitingShard) bool { return s.ID == group.ID })
	})
	// Without a quorum of the catalog, the orders cannot take effect yet.
	waits := replicaEvidence.waits
	if 2*len(without(cluster.CatalogReplicas, absentNodes(cluster))) > len(cluster.CatalogReplicas) {
		waits = replicaEvidence.waitsOrIsOrdered
	}
	var refusal error
	for before := shards; len(before)+len(shards) > 0; {
		select {
		case <-time.After(recheckAfter):
		case <-ctx.Done():
			return errors.Join(fmt.Errorf("%d shards may still wait after %s: run this again to see why", max(len(before), len(shards)), r.timeout), refusal)
		}
		before = shards
		shards = findWaiting(ctx, r, cluster, groups, waits)
		for _, shard := range shards {
			if shard.Recoverable && slices.ContainsFunc(before, func(s waitingShard) bool { return s.ID == shard.ID }) {
				if err := acceptShardLoss(ctx, r, shard, gone); err != nil && ctx.Err() == nil {
					refusal = fmt.Errorf("the last order that failed was for shard %d: %w", shard.ID, err)
				}
			}
		}
	}
	return ctx.Err()
}

// acceptShardLoss gives the order to each replica that waits, and returns the first failure.
func acceptShardLoss(ctx context.Context, r *remote, shard waitingShard, gone []uint64) (err error) {
	call := acceptCall(shard.ID, gone)
	for _, e := range shard.Replicas {
		if e.waits() {
			err = cmp.Or(err, r.attempt(ctx, e.address, call, new(rest.AcceptedLoss)))
		}
	}
	return err
}
