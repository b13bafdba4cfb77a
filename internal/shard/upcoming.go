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
	first := timersOf(process).Time(s.timers.floors.get(process))
	return s.instancesIn(slices.MaxFunc([][]byte{cursor, first}, slices.Compare), timersOf(process).Time(before), limit)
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
	return s.instancesIn(slices.MaxFunc([][]byte{cursor, f.Cursor}, slices.Compare), rows.In(tableSignalSubscription).Text(f.Name).End(), limit)
}

// instancesIn reads rows whose keys end in an instance and a wait.
func (s *Shard) instancesIn(from, to []byte, limit int) (instances [][]byte, next []byte) {
	if slices.Compare(from, to) >= 0 {
		return nil, from
	}
	next = to
	s.rows.Unmetered.Scan(from, to, func(key, _ []byte) bool {
		if len(instances) == limit {
			next = slices.Clone(key)
			return false
		}
		instance, _ := instanceAndWait(key)
		instances = append(instances, rows.In(tableInstance).Key(instance))
		return true
	})
	return instances, next
}
