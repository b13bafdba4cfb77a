package shardhost

import "github.com/millrace-io/millrace/internal/schema/record"

// A diskReporter logs whether the leader's disk is low or nearly full, so that all replicas stop the same
// instances.
type diskReporter struct {
	leader   *leaderState
	inFlight bool
}

// poll logs the disk's state if it differs from the one that was logged last.
func (d *diskReporter) poll() {
	nearlyFull := d.leader.env.NearlyFull()
	low := !nearlyFull && d.leader.env.LowOnDisk()
	if d.inFlight || nearlyFull == d.leader.shard.DiskNearlyFull() && low == d.leader.shard.DiskLow() {
		return
	}
	d.inFlight = true
	d.leader.propose(&record.Command{Disk: &record.DiskState{NearlyFull: nearlyFull, Low: low}}, func(bool) { d.inFlight = false })
}
