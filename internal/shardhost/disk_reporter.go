package shardhost

import (
	"github.com/millrace-io/millrace/internal/schema/record"
)

// A diskReporter logs whether the shard's disks are low or nearly full, as its leader knows them, so that all
// replicas stop the same instances.
type diskReporter struct {
	leader   *leaderState
	inFlight bool
}

// poll logs the disk's state if it differs from the one that was logged last.
func (d *diskReporter) poll() {
	nearlyFull := d.leader.Env.NearlyFull()
	low := !nearlyFull && d.leader.Env.LowOnDisk()
	if d.inFlight || nearlyFull == d.leader.Shard.DiskNearlyFull() && low == d.leader.Shard.DiskLow() {
		return
	}
	d.inFlight = true
	d.leader.Propose(&record.Command{Disk: &record.DiskState{NearlyFull: nearlyFull, Low: low}}, func(bool) { d.inFlight = false })
}
