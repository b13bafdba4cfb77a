package shardhost

import (
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/shardhost/leasing"
)

// PassLeases implements replica.Leaser.
func (h *Host) PassLeases() []byte { return h.leases.Pass() }

// TakeLeases implements replica.Leaser.
func (h *Host) TakeLeases(encoded []byte) {
	if h.leader != nil {
		h.leader.jobs.Take(encoded)
	}
}

// ForgetLeases implements replica.Leaser.
func (h *Host) ForgetLeases() { h.leases.Clear() }

// Seal implements replica.StateMachine.
func (h *Host) Seal() { h.config.Leaves.Seal(h.leases) }

// jobsChanged brings the leases up to date with a commit.
func (h *Host) jobsChanged(changes []shard.JobChange) {
	var leaser *leasing.Leaser
	if h.leader != nil {
		leaser = h.leader.jobs
	}
	h.leases.Committed(changes, leaser)
}
