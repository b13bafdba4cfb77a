package shard

import (
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// NextTimerStarts returns when each of the shard's timer start events is next due.
func (sc *scheduleTable) NextTimerStarts() (due []int64) {
	table := rows.In(tableSchedule)
	sc.rows.Unmetered.Scan(table, table.End(), func(_, value []byte) bool {
		if schedule := rows.Parse[record.Schedule](value); sc.Slots.Contains(keys.SlotOf(sc.Salt, schedule.ProcessId)) {
			for _, timer := range schedule.Timers {
				due = append(due, timer.DueAt)
			}
		}
		return true
	})
	return due
}
