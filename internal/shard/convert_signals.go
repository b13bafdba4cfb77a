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
func dropFanoutBarriers(stored *store.Store) {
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
func convertSignals(sf *signalFanouts) {
	for m := range sf.outbox.all {
		switch {
		case m.GetInterest() != nil && sf.signalWaits.interest(m.Interest.Name) != nil && !sf.signalWaits.interest(m.Interest.Name).Listening:
			convertPendingWaits(sf, m.Interest.Name)
		case m.GetBroadcastRequest() != nil && m.BroadcastRequest.Thrower == 0:
			// The signal has bypassed the shard of its name, which may never send it here.
			sf.onResultConfirmed(&record.FanoutResult{Name: m.BroadcastRequest.Name, RequestId: m.BroadcastRequest.RequestId})
		}
	}
	for _, f := range sf.open().all() {
		f.Cause = &record.Cause{From: f.moment().at, Late: true}
		sf.open().touch(f)
		switch {
		case f.ended:
		case f.Walked:
			sf.end(f)
		case f.Signal == nil:
			convertPendingWaits(sf, f.Name)
		default:
			convertHalfServed(sf, f)
		}
	}
}

// convertPendingWaits has the pending waits for a name count from when they were requested.
func convertPendingWaits(sf *signalFanouts, name string) {
	all := rows.In(tableSignalSubscription).Text(name)
	for _, key := range sf.rows.FirstKeys(all, all.End(), math.MaxInt) {
		if rows.Number(sf.rows.Get(key)) != 0 {
			continue
		}
		instance, id := instanceAndWait(key)
		if i := sf.instances.get(instance); i != nil {
			w := i.Wait(id)
			sf.rows.Delete(key)
			sf.causedBy(causeOf(&record.Cause{From: w.OpenedAt, Late: true}), func() { sf.signalWaits.open(i.Instance, w) })
		}
		sf.instances.release()
	}
}

// convertHalfServed queues the rest of a signal for the instances that have had it at only some of their waits.
// Format 2 had no marks, and noted each delivery in its subscription.
func convertHalfServed(sf *signalFanouts, f *fanout) {
	var served []uint64
	owed := map[uint64][]uint64{}
	all := rows.In(tableSignalSubscription).Text(f.Name)
	sf.rows.Scan(all, all.End(), func(key, value []byte) bool {
		if instance, wait := instanceAndWait(key); f.owes(rows.Number(value)) {
			owed[instance] = append(owed[instance], wait)
		} else {
			served = append(served, instance)
		}
		return true
	})
	for _, key := range slices.Compact(served) {
		waits := owed[key]
		if waits == nil || sf.instances.get(key) == nil {
			continue
		}
		i := sf.instances.get(key)
		f.Reached++
		sf.rows.Put(signalMarkKey(key, f.Name), f.moment().place())
		sf.families.submit(i, &record.Input{Signal: &record.SignalInput{
			Signal: f.Signal, Variables: f.Variables, At: sf.meta.Now, AfterWait: waits[0] - 1, ThroughWait: waits[len(waits)-1],
		}})
		sf.instances.release()
	}
}
