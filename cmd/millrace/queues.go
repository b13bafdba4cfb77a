package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

func init() { root.AddCommand(queuesCommand()) }

func queuesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "queues",
		Short: "Show for each job type how many jobs wait, for how long, and which workers poll",
		Args:  cobra.NoArgs,
	}
	remoteCommand(cmd, func(ctx context.Context, r *remote, _ []string) error {
		var cluster rest.Cluster
		if err := r.get(ctx, &cluster, "/api/v1/cluster"); err != nil {
			return err
		}
		queues := append([]rest.JobQueue{}, cluster.Queues...)
		return r.reportFromShards(queues, "jobs", leaderless(cluster), func(w io.Writer) { describeQueues(w, cluster) })
	})
	return cmd
}

func describeQueues(w io.Writer, c rest.Cluster) {
	tableRow(w, "TYPE", "WAITING", "OLDEST", "WORKERS")
	for _, q := range c.Queues {
		waiting := fmt.Sprint(q.Waiting)
		if q.Counting {
			waiting = "at least " + waiting
		}
		var workers []string
		for _, name := range q.Workers {
			workers = append(workers, strconv.Quote(name))
		}
		tableRow(w, inTenant(q.Type, q.TenantID), waiting, wholeSeconds(q.OldestAge), cmp.Or(strings.Join(workers, ", "), "none"))
	}
	describeUnserved(w, c)
}

func leaderless(c rest.Cluster) (shards []uint64) {
	for _, shard := range c.Shards {
		if shard.Leader == nil {
			shards = append(shards, shard.ID)
		}
	}
	return shards
}

func describeUnserved(w io.Writer, c rest.Cluster) {
	for _, q := range c.Queues {
		if q.Unserved {
			fmt.Fprintf(w, "Jobs of type %s are waiting, and no worker has asked for them in %s\n", inTenant(strconv.Quote(q.Type), q.TenantID), wholeSeconds(q.Idle))
		}
	}
}

func wholeSeconds(millis int64) time.Duration { return time.Duration(millis/1000) * time.Second }
