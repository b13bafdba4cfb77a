package main

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

// describeLossRepair names the shards for which messages wait after an accepted loss.
func describeLossRepair(w io.Writer, c rest.Cluster) {
	repair := c.LossRepair
	if repair == nil {
		return
	}
	fmt.Fprintf(w, "Shards %v have lost writes, and hold messages back so that none is delivered twice.\n", repair.LosingShards)
	var reading, down []uint64
	for _, shard := range c.Shards {
		switch {
		case !slices.Contains(repair.AwaitedShards, shard.ID):
		case shard.Leader == nil:
			down = append(down, shard.ID)
		default:
			reading = append(reading, shard.ID)
		}
	}
	if len(down) > 0 {
		fmt.Fprintf(w, "They wait for shards %v, which have no leader. Bring those back, or recover them too.\n", down)
	}
	if len(reading) > 0 {
		fmt.Fprintf(w, "They wait for shards %v, which are reading their journals or reporting to other shards.\n", reading)
	}
	if len(repair.AwaitedShards) == 0 {
		fmt.Fprint(w, "All shards have reported. They wait for the catalog to record that.\n")
	}
}

// reportLossRepair ends the output of a recovery. That has succeeded, so a node that does not answer now is no error.
func reportLossRepair(ctx context.Context, r *remote) {
	if r.asJSON {
		return
	}
	var cluster rest.Cluster
	if r.get(ctx, &cluster, "/api/v1/cluster") == nil {
		describeLossRepair(r.out, cluster)
	}
	fmt.Fprint(r.out, "Messages of a shard that has lost writes wait until every shard has reported. `millrace status` names those that have not.\n")
}
