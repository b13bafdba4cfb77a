package shardhost

import "github.com/millrace-io/millrace/internal/schema/record"

// These bound the schedules in one command.
const maxSchedules, maxScheduleBytes = 256, 1 << 20

// newSchedules returns the timer start events in the node's catalog that the shard has not logged yet.
// Nobody sends them to a shard: each leader looks for its own.
func (l *leaderState) newSchedules() (changed []*record.Schedule) {
	all, version := l.Node.Schedules(l.shard.Slots, l.schedulesVersion)
	size := 0
	complete := true
	for _, schedule := range all {
		if len(changed) < maxSchedules && size < maxScheduleBytes && l.shard.Outdates(schedule) {
			if schedule.Definition != 0 {
				schedule.Model = l.Node.Model(schedule.Definition)
				if schedule.Model == nil {
					complete = false
					continue
				}
			}
			changed = append(changed, schedule)
			size += schedule.SizeVT()
		}
	}
	if changed == nil && complete {
		l.schedulesVersion = version
	}
	return changed
}
