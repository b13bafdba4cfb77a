package signals

import (
	"bytes"
	"math"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// DropFanoutBarriers deletes the rows by which fan-outs waited for the barriers of instances, and the lists of
// request ids by which shards recognized a signal that had bypassed the shard of its name.
func DropFanoutBarriers(stored *store.Store) {
	for _, table := range []byte{rows.TableFanoutBarrier, rows.TableEarlierSignals} {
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

// Convert makes the pending waits and the fan-outs late, since no reply is held for what they lead to any more.
func Convert(sf *Fanouts) {
	for m := range sf.Outbox.All {
		switch {
		case m.GetInterest() != nil && sf.Waits.interest(m.Interest.Name) != nil && !sf.Waits.interest(m.Interest.Name).Listening:
			convertPendingWaits(sf, m.Interest.Name)
		case m.GetBroadcastRequest() != nil && m.BroadcastRequest.Thrower == 0:
			// The signal has bypassed the shard of its name, which may never send it here.
			sf.OnResultConfirmed(&record.FanoutResult{Name: m.BroadcastRequest.Name, RequestId: m.BroadcastRequest.RequestId})
		}
	}
	for _, f := range sf.open().all() {
		f.Causal = &record.CausalContext{From: f.moment().At, Late: true}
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
func convertPendingWaits(sf *Fanouts, name string) {
	all := rows.In(rows.TableSignalSubscription).Text(name)
	for _, key := range sf.Rows.FirstKeys(all, all.End(), math.MaxInt) {
		if rows.Number(sf.Rows.Get(key)) != 0 {
			continue
		}
		instance, id := rows.InstanceAndWait(key)
		if i := sf.Instances.Get(instance); i != nil {
			w := i.Wait(id)
			sf.Rows.Delete(key)
			sf.CausedBy(state.CausalContextOf(&record.CausalContext{From: w.OpenedAt, Late: true}), func() { sf.Waits.Open(i.Instance, w) })
		}
		sf.Instances.Release()
	}
}

// convertHalfServed queues the rest of a signal for the instances that have had it at only some of their waits.
// Format 2 had no marks, and noted each delivery in its subscription.
func convertHalfServed(sf *Fanouts, f *fanout) {
	var served []uint64
	owed := map[uint64][]uint64{}
	all := rows.In(rows.TableSignalSubscription).Text(f.Name)
	sf.Rows.Scan(all, all.End(), func(key, value []byte) bool {
		if instance, wait := rows.InstanceAndWait(key); f.owes(rows.Number(value)) {
			owed[instance] = append(owed[instance], wait)
		} else {
			served = append(served, instance)
		}
		return true
	})
	for _, key := range slices.Compact(served) {
		waits := owed[key]
		if waits == nil || sf.Instances.Get(key) == nil {
			continue
		}
		i := sf.Instances.Get(key)
		f.Reached++
		sf.Rows.Put(signalMarkKey(key, f.Name), f.moment().SortKey())
		sf.CallTrees.Submit(i, &record.Input{Signal: &record.SignalInput{
			Signal: f.Signal, Variables: f.Variables, At: sf.Meta.Now, AfterWait: waits[0] - 1, ThroughWait: waits[len(waits)-1],
		}})
		sf.Instances.Release()
	}
}
