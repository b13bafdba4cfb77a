package shardhost

import "github.com/millrace-io/millrace/internal/schema/record"

// The bounds of one command's schedules.
const maxSchedules, maxScheduleBytes = 256, 1 << 20

// newSchedules returns what the node's catalog says of timer start events that the
// shard has yet to log. Nobody sends it: each leader looks for its own.
func (l *leaderState) newSchedules() (news []*record.Schedule) {
	all, version := l.Node.Schedules(l.shard.Slots, l.scheduledAt)
	size := 0
	for _, schedule := range all {
		if len(news) < maxSchedules && size < maxScheduleBytes && l.shard.Outdates(schedule) {
			news = append(news, schedule)
			size = size + schedule.SizeVT()
		}
	}
	if news == nil {
		l.scheduledAt = version
	}
	return news
}
