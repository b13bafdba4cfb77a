package shard

import (
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// NextTimerStarts returns when each of the shard's timer start events is next due.
func (s *Shard) NextTimerStarts() (due []int64) {
	table := rows.In(tableSchedule)
	s.rows.Unmetered.Scan(table, table.End(), func(_, value []byte) bool {
		if schedule := rows.Parse[record.Schedule](value); s.Slots.Contains(keys.SlotOf(s.Salt, schedule.ProcessId)) {
			for _, timer := range schedule.Timers {
				due = append(due, timer.DueAt)
			}
		}
		return true
	})
	return due
}
