package shard

import (
	"bytes"
	"math"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// dropFanoutBarriers deletes the rows by which fan-outs waited for the barriers of instances, and the lists of
// request ids by which shards recognized a signal that had bypassed the shard of its name.
func dropFanoutBarriers(stored *store.Store, _ Config) {
	for _, table := range []byte{tableFanoutHold, tablePastSignals} {
		var found [][]byte
		stored.Scan(rows.In(table), rows.In(table).End(), func(key, _ []byte) bool {
			found = append(found, bytes.Clone(key))
			return true
		})
		for _, key := range found {
			stored.Delete(key)
		}
	}
}

// convertSignals makes the pending waits and the fan-outs late, since no reply is held for what they lead to any more.
func convertSignals(s *Shard) {
	for _, key := range s.rows.FirstKeys(rows.In(tableOutbox), rows.In(tableOutbox).End(), math.MaxInt) {
		switch m := rows.Load[record.Envelope](s.rows, key); {
		case m.GetInterest() != nil && s.signalWaits.interest(m.Interest.Name) != nil && !s.signalWaits.interest(m.Interest.Name).Listening:
			convertPendingWaits(s, m.Interest.Name)
		case m.GetBroadcastRequest() != nil && m.BroadcastRequest.Thrower == 0:
			// The signal has bypassed the shard of its name, which may never send it here.
			s.fanouts.onResultConfirmed(&record.FanoutResult{Name: m.BroadcastRequest.Name, RequestId: m.BroadcastRequest.RequestId})
		}
	}
	for _, f := range s.fanouts.open().all() {
		f.Cause = &record.Cause{From: f.moment().at, Late: true}
		s.fanouts.open().touch(f)
		switch {
		case f.ended:
		case f.Walked:
			s.fanouts.end(f)
		case f.Signal == nil:
			convertPendingWaits(s, f.Name)
		default:
			convertHalfServed(s, f)
		}
	}
}

// convertPendingWaits has the pending waits for a name count from when they were requested.
func convertPendingWaits(s *Shard, name string) {
	all := rows.In(tableSignalSubscription).Text(name)
	for _, key := range s.rows.FirstKeys(all, all.End(), math.MaxInt) {
		if rows.Number(s.rows.Get(key)) != 0 {
			continue
		}
		instance, id := instanceAndWait(key)
		if i := s.instances.get(instance); i != nil {
			w := i.Wait(id)
			s.rows.Delete(key)
			s.causedBy(causeOf(&record.Cause{From: w.OpenedAt, Late: true}), func() { s.signalWaits.open(i.Instance, w) })
		}
		s.instances.cache.release()
	}
}

// convertHalfServed queues the rest of a signal for the instances that have had it at only some of their waits.
// Format 2 had no marks, and noted each delivery in its subscription.
func convertHalfServed(s *Shard, f *fanout) {
	var served []uint64
	owed := map[uint64][]uint64{}
	all := rows.In(tableSignalSubscription).Text(f.Name)
	s.rows.Scan(all, all.End(), func(key, value []byte) bool {
		if instance, wait := instanceAndWait(key); f.owes(rows.Number(value)) {
			owed[instance] = append(owed[instance], wait)
		} else {
			served = append(served, instance)
		}
		return true
	})
	for _, key := range slices.Compact(served) {
		waits := owed[key]
		if waits == nil || s.instances.get(key) == nil {
			continue
		}
		i := s.instances.get(key)
		f.Reached++
		s.rows.Put(signalMarkKey(key, f.Name), f.moment().place())
		s.families.submit(i, &record.Input{Signal: &record.SignalInput{
			Signal: f.Signal, Variables: f.Variables, At: s.meta.Now, AfterWait: waits[0] - 1, ThroughWait: waits[len(waits)-1],
		}})
		s.instances.cache.release()
	}
}
