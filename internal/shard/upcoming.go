package shard

import (
	"slices"

	"github.com/millrace-io/millrace/internal/shard/rows"
)

// The functions in this file tell a leader which instances its own work will soon load, so that it
// can have them read ahead. They are not metered, and change nothing.

// UpcomingTimers returns the row keys of up to limit instances of a process whose timers are due before
// a time. It continues from a cursor, which is nil at first, and returns the next.
func (s *Shard) UpcomingTimers(process uint64, cursor []byte, before int64, limit int) (instances [][]byte, next []byte) {
	next = s.VisitTimers(process, cursor, 0, before, limit, func(_ int64, instance []byte) { instances = append(instances, instance) })
	return instances, next
}

// VisitTimers is UpcomingTimers for the timers that are due from some time on, and also tells when each is due.
func (s *Shard) VisitTimers(process uint64, cursor []byte, from, before int64, limit int, visit func(due int64, instance []byte)) (next []byte) {
	first := timersOf(process).Time(max(from, s.timers.floors.get(process)))
	return s.visitWaits(slices.MaxFunc([][]byte{cursor, first}, slices.Compare), timersOf(process).Time(before), limit,
		func(row, instance []byte) { visit(timerDue(row), instance) })
}

// WideFanouts returns the serial of the oldest unfinished fan-out of each name, for up to limit names.
func (s *Shard) WideFanouts(limit int) (serials []uint64) {
	for turn := s.fanouts.open().turns.Front(); turn != nil && len(serials) < limit; turn = turn.Next() {
		serials = append(serials, turn.Value.(*fanoutQueue).fanouts[0].Serial)
	}
	return serials
}

// UpcomingSubscribers is UpcomingTimers for the instances that one of WideFanouts has yet to reach.
func (s *Shard) UpcomingSubscribers(serial uint64, cursor []byte, limit int) (instances [][]byte, next []byte) {
	f := s.fanouts.open().bySerial[serial]
	next = s.visitWaits(slices.MaxFunc([][]byte{cursor, f.Cursor}, slices.Compare), rows.In(tableSignalSubscription).Text(f.Name).End(), limit,
		func(_, instance []byte) { instances = append(instances, instance) })
	return instances, next
}

// visitWaits reads rows whose keys end in an instance and a wait, and passes each with the key of its instance's row.
func (s *Shard) visitWaits(from, to []byte, limit int, visit func(row, instance []byte)) (next []byte) {
	if limit == 0 || slices.Compare(from, to) >= 0 {
		return from
	}
	next = to
	s.rows.Unmetered.Scan(from, to, func(key, _ []byte) bool {
		if limit == 0 {
			next = slices.Clone(key)
			return false
		}
		instance, _ := instanceAndWait(key)
		limit--
		visit(key, rows.In(tableInstance).Key(instance))
		return true
	})
	return next
}
