package shardhost

import (
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/shardhost/leasing"
)

// jobsChanged brings the leases up to date with a commit.
func (h *Host) jobsChanged(changes []shard.JobChange) {
	var leaser *leasing.Leaser
	if h.leader != nil {
		leaser = h.leader.jobs
	}
	h.leases.Committed(h.Env.Index(), changes, leaser)
}
