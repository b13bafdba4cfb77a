package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

const catalogComesFirst = "A shard serves again only once the catalog has recorded its loss, so the catalog must be running.\n"

func init() { root.AddCommand(recoverCommand()) }

func recoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover [--shard N] [--gone NODES] [--accept-data-loss]",
		Short: "Let waiting shards go on without the nodes or disks that they wait for",
		Long: `After a reboot, or with a new or damaged disk, a replica waits until it has heard from
all the others of its shard: it cannot tell by itself whether it has forgotten a write.
If one of them is gone for good, this ends the wait. It lists every waiting shard of the
cluster with the evidence that its replicas have. With --shard it deals with one replica
only, on the node at --address.

Any node may have changes that the catalog has lost. So the catalog goes on only if each
node outside its own group answers, or is named with --gone. A node that went down
after it had answered a waiting replica must be named too.

If --gone names two of a shard's three nodes, or of the catalog's, it goes on with the
replica that is left, and is then copied to other nodes. If it names one of them and the
shard's arbiter, the other two go on without an arbiter.

Without --accept-data-loss it only says what may be lost.`,
		Args: cobra.NoArgs,
	}
	shard := cmd.Flags().Uint64("shard", 0, "the shard's id, or the catalog's group, which is 0 until it has moved")
	accept := cmd.Flags().Bool("accept-data-loss", false, "go on, although acknowledged writes may be lost")
	goneFlag := cmd.Flags().UintSlice("gone", nil, "the ids of nodes that are gone for good, with all that they hold")
	remoteCommand(cmd, func(ctx context.Context, r *remote, _ []string) error {
		var gone []uint64
		for _, id := range *goneFlag {
			gone = append(gone, uint64(id))
		}
		var err error
		switch {
		case !cmd.Flags().Changed("shard"):
			err = recoverAll(ctx, r, *accept, gone)
		case len(r.addresses) > 1:
			err = errors.New("--address names several nodes: give the one whose replica waits")
		case *accept:
			err = acceptLoss(ctx, r, *shard, gone)
		default:
			err = explainLoss(ctx, r, *shard)
		}
		if err == nil {
			reportLossRepair(ctx, r)
		}
		return err
	})
	return cmd
}

// explainLoss prints what could be lost. It always returns an error, so that no script mistakes it
// for a recovery.
func explainLoss(ctx context.Context, r *remote, shard uint64) error {
	var replica rest.Replica
	if err := r.get(ctx, &replica, "/api/v1/shards/%d/replica", shard); err != nil {
		return err
	}
	if !replica.Waiting {
		return fmt.Errorf("this node's replica of shard %d waits for nobody, so there is nothing to recover: `millrace status` shows which nodes wait", shard)
	}
	var cluster rest.Cluster
	if err := r.get(ctx, &cluster, "/api/v1/cluster"); err != nil {
		return err
	}
	stake := describeStake(cluster, shard)
	if !(replicaEvidence{Replica: &replica}).hasData() {
		stake += "\nThis replica is empty. If the others are too, ALL that the shard held is lost."
	}
	return fmt.Errorf(`nothing was done.

Node %d cannot prove that its replica of shard %d holds all that it acknowledged.
It waits for %s, which may be down or have lost their disks too.
If they can be started with their data, do that: it loses nothing.

If you go on without them, any acknowledged write that is now on their disks alone is
lost for good, and nothing here can tell whether there is one. At stake are
%s

To accept that, run this again with --accept-data-loss. Any of those nodes that is down
must then be started on an empty data folder`, cluster.Self, shard, describeNodes(cluster, replica.WaitsFor), stake)
}

func describeNodes(cluster rest.Cluster, ids []uint64) string {
	var names []string
	for _, n := range cluster.Nodes {
		if slices.Contains(ids, n.ID) {
			names = append(names, fmt.Sprintf("node %d (%s)", n.ID, n.PeerAddress))
		}
	}
	return strings.Join(names, " and ")
}

func describeStake(cluster rest.Cluster, shard uint64) string {
	at := slices.IndexFunc(cluster.Shards, func(s rest.Shard) bool { return s.ID == shard })
	if at < 0 {
		return "the latest deployments and the nodes that joined last,\nunless a running node has heard of them." + describeAbsent(cluster)
	}
	return fmt.Sprintf(`the latest writes to keys %d to %d:
started instances may vanish, journals may go back, messages and signals may be dropped or come again,
jobs and timers may run again, a call whose child or result is gone gets an incident,
and a repeated request id may take effect a second time.`, cluster.Shards[at].FirstKey, cluster.Shards[at].LastKey)
}

// describeAbsent says what it costs to recover the catalog without the nodes that are down.
func describeAbsent(cluster rest.Cluster) string {
	absent := absentNodes(cluster)
	if len(absent) == 0 {
		return ""
	}
	text := fmt.Sprintf("\nGoing on gives up %s, with every replica there.", describeNodes(cluster, absent))
	for _, shard := range allGroups(cluster)[1:] {
		left := without(shard.Replicas, absent)
		switch {
		case len(left) == 0:
			text += fmt.Sprintf("\nShard %d loses ALL that it holds, which is keys %d to %d.", shard.ID, shard.FirstKey, shard.LastKey)
		case 2*len(left) <= len(shard.Replicas):
			text += fmt.Sprintf("\nShard %d may lose its latest writes to keys %d to %d.", shard.ID, shard.FirstKey, shard.LastKey)
		}
	}
	if others := without(absent, cluster.CatalogReplicas); len(others) > 0 {
		text += fmt.Sprintf("\nBring them back if you can. If they are gone for good, add --gone %s.", joinIDs(others))
	}
	return text
}

// absentNodes returns the nodes that are down, apart from those whose replicas have all been made again elsewhere.
func absentNodes(cluster rest.Cluster) (absent []uint64) {
	groups := allGroups(cluster)
	for _, n := range cluster.Nodes {
		holds := slices.ContainsFunc(groups, func(group rest.Shard) bool { return slices.Contains(group.Replicas, n.ID) })
		if n.State == "UNREACHABLE" && (holds || !n.Gone) {
			absent = append(absent, n.ID)
		}
	}
	return absent
}

func without(ids, others []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return slices.Contains(others, id) })
}

func joinIDs(ids []uint64) string {
	var texts []string
	for _, id := range ids {
		texts = append(texts, strconv.FormatUint(id, 10))
	}
	return strings.Join(texts, ",")
}

func acceptCall(shard uint64, gone []uint64) remoteCall {
	return remoteCall{method: http.MethodPost, path: fmt.Sprintf("/api/v1/shards/%d/accept-data-loss?gone=%s", shard, joinIDs(gone))}
}

func acceptLoss(ctx context.Context, r *remote, shard uint64, gone []uint64) error {
	// One attempt: this takes no request id, and a repeat would find nothing waiting.
	var accepted rest.AcceptedLoss
	if err := r.attempt(ctx, r.addresses[0], acceptCall(shard, gone), &accepted); err != nil {
		return err
	}
	return r.report(accepted, func(w io.Writer) {
		fmt.Fprintf(w, "This node's replica of shard %d no longer waits. Do the same on each other node that waits.\n%s", shard, catalogComesFirst)
		if len(accepted.WipeBeforeRestart) > 0 {
			fmt.Fprintf(w, "Start nodes %v again only on empty data folders.\n"+keepOldFolders, accepted.WipeBeforeRestart)
		}
	})
}

const keepOldFolders = "Keep their old folders, which may have the only copy of acknowledged writes.\n"
