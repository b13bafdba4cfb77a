package shard

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// signalFanouts delivers signals to this shard's subscriptions. It owns tableFanout, tableSeenSignal
// and tableFanoutBarrier.
//
// The problem: one signal can have a million subscribers on a shard, which is far too much for one
// commit. Yet each instance must behave as if it had got the signal at the moment that the shard
// logged it.
//
// The invariant: a subscription is owed a signal exactly if the serial in its row is set and less
// than the fan-out's. Nothing moves an instance while it is owed a signal.
//
// The steps:
//
//  1. onSignal records the signal's id, so that a repeat is ignored, and begins a fan-out with the
//     next serial.
//  2. Each Work command delivers a batch. It writes the fan-out's serial into each subscription that
//     it serves, and saves the cursor in the same commit, so a new leader resumes without a gap or a
//     repeat.
//  3. Any other command that is about to move an instance first calls catchUp, which delivers what
//     that instance is owed ahead of the cursor.
//  4. At the end, the shard sends its count to the shard of the signal's name.
//
// A fan-out without a signal walks the same rows, to open the waits that were pending until the
// directory confirmed this shard's interest.
type signalFanouts struct {
	*state
	instances   *instanceTable
	signalWaits *signalWaits
	fallback    *fallbackBroadcasts
	outbox      *outbox
	barriers    *ackBarriers
	sweeps      *sweepQueue

	open fanoutList
}

const (
	// firstBatch is how many subscriptions are served as a signal arrives. That finishes a narrow fan-out
	// without another commit.
	firstBatch = 8
	// minSeenFor is the least time that a shard remembers a signal or a call, however short the dedup
	// window. No copy of an envelope is in flight for so long.
	minSeenFor = int64(time.Hour / time.Millisecond)
)

// fanoutList holds the unfinished fan-outs, oldest first. It mirrors tableFanout.
type fanoutList struct {
	queue  []*fanout
	byName map[string][]*fanout
	// walked holds those that have served all their subscriptions, and only wait for barriers to end.
	walked []*fanout
}

// A fanout is a row of tableFanout. changed says that it must be written at the end of the commit,
// and stored that it has been written before.
type fanout struct {
	*record.Fanout
	changed, stored bool
}

func (l *fanoutList) add(f *fanout) {
	if f.Walked {
		// Keep the order in which a restart would load them.
		at, _ := slices.BinarySearchFunc(l.walked, f, func(a, b *fanout) int { return cmp.Compare(a.Serial, b.Serial) })
		l.walked = slices.Insert(l.walked, at, f)
		return
	}
	if n := len(l.queue); n > 0 && l.queue[n-1].Serial >= f.Serial {
		panic(fmt.Sprintf("shard: fan-out %d of signal %q is queued behind fan-out %d", f.Serial, f.Name, l.queue[n-1].Serial))
	}
	l.queue = append(l.queue, f)
	l.byName[f.Name] = append(l.byName[f.Name], f)
}

func (l *fanoutList) remove(f *fanout) {
	isIt := func(q *fanout) bool { return q == f }
	l.queue = slices.DeleteFunc(l.queue, isIt)
	l.walked = slices.DeleteFunc(l.walked, isIt)
	l.byName[f.Name] = slices.DeleteFunc(l.byName[f.Name], isIt)
	if len(l.byName[f.Name]) == 0 {
		delete(l.byName, f.Name)
	}
}

func (l *fanoutList) all() []*fanout {
	if len(l.walked) == 0 {
		return l.queue
	}
	return slices.Concat(l.queue, l.walked)
}

// hasBarrier reports whether a signal that leads to a signal wait has a fan-out that has not ended.
func (l *fanoutList) hasBarrier(signal uint64) bool {
	return slices.ContainsFunc(l.all(), func(f *fanout) bool { return f.LeadsToSignalWait && f.Signal.Key == signal })
}

// load reads the unfinished fan-outs into memory.
func (sf *signalFanouts) load() {
	sf.open.byName = map[string][]*fanout{}
	sf.rows.Scan(rows.In(tableFanout), rows.In(tableFanout).End(), func(_, value []byte) bool {
		f := &fanout{Fanout: new(record.Fanout), stored: true}
		rows.Decode(value, f)
		sf.open.add(f)
		return true
	})
}

// save writes the fan-outs that the commit has changed.
func (sf *signalFanouts) save() {
	for _, f := range sf.open.all() {
		if f.changed {
			sf.rows.Put(rows.In(tableFanout).Number(f.Serial), sf.encode(f))
			f.changed = false
			f.stored = true
		}
	}
}

func seenSignalKey(name, requestID string) rows.Key {
	return rows.In(tableSeenSignal).Text(name).Text(requestID)
}

// onSignal receives a signal from the shard of its name. It reports false if this shard declines it,
// because a fallback broadcast has brought other content under the same request id.
func (sf *signalFanouts) onSignal(m *record.Envelope) bool {
	signal := m.Signal
	seen := rows.Load[record.SeenSignal](sf.rows, seenSignalKey(signal.Name, signal.RequestId))
	// An id that is used again, once it has been forgotten, gets a greater key.
	if seen.GetKey() >= signal.Key {
		return seen.Key > signal.Key || seen.Fingerprint == signal.Fingerprint
	}
	if seen != nil && seen.Key == 0 {
		sf.rows.Delete(OutboxKey(sf.fallback.broadcastRequest(signal, nil)))
		if seen.Fingerprint != signal.Fingerprint {
			sf.fallback.decline(signal, seen)
			return false
		}
		sf.fallback.adopt(signal, seen)
		return true
	}
	if sf.signalWaits.interest(signal.Name) == nil {
		// A late copy of an old registration may have put this shard back in the directory.
		sf.outbox.send(sf.signalWaits.interestEnvelope(signal.Name, sf.nextSerial(), true))
	}
	sf.beginSignal(m)
	return true
}

// beginSignal records that the shard has seen a signal, and begins its fan-out.
func (sf *signalFanouts) beginSignal(m *record.Envelope) {
	signal := m.Signal
	sf.rows.Put(seenSignalKey(signal.Name, signal.RequestId), sf.encode(&record.SeenSignal{Key: signal.Key, Fingerprint: signal.Fingerprint}))
	interest := sf.signalWaits.interest(signal.Name)
	hasBarrier := interest.GetLeadsToSignalWait() || sf.barriers.pathDeployed(interest.GetBarrierPaths())
	sf.begin(&record.Fanout{Name: signal.Name, Signal: signal, Variables: m.Variables, Slot: sf.Slots.First, LeadsToSignalWait: hasBarrier})
}

// onResultConfirmed schedules the deletion of a seen signal's row. The name's shard knows by now that
// this shard has the signal, and will not send it again.
func (sf *signalFanouts) onResultConfirmed(r *record.FanoutResult) {
	sf.sweeps.at(sf.meta.Now+max(sf.meta.Settings.DedupWindow, minSeenFor), sweepSeenSignal, append(rows.NumberValue(r.Signal), seenSignalKey(r.Name, r.RequestId)...))
}

func (sf *signalFanouts) forgetSeen(signal uint64, row rows.Key) {
	if seen := rows.Load[record.SeenSignal](sf.rows, row); seen != nil && seen.Key == signal {
		sf.rows.Delete(row)
	}
}

// begin adds a fan-out and runs its first batch.
func (sf *signalFanouts) begin(row *record.Fanout) {
	row.Serial = sf.nextSerial()
	row.Cursor = rows.In(tableSignalSubscription).Text(row.Name)
	f := &fanout{Fanout: row}
	sf.open.add(f)
	sf.run(f, firstBatch, sf.runner.Work())
}

// runBatch shares a batch among the oldest fan-outs, so that a wide signal does not delay the
// narrower ones behind it.
func (sf *signalFanouts) runBatch(limit int) {
	oldest := slices.Clone(sf.open.queue[:min(len(sf.open.queue), limit/firstBatch)])
	since := sf.runner.Work()
	for _, f := range oldest {
		if sf.meter.Exhausted() {
			return
		}
		sf.run(f, limit/len(oldest), since)
	}
}

// run serves up to limit subscriptions from a fan-out's cursor on, and ends the fan-out if they were
// the last. since is the runner's work when the batch began.
func (sf *signalFanouts) run(f *fanout, limit, since int) {
	sf.meter.ChargeLoad(len(f.Variables))
	var owed []uint64
	visited := 0
	finished := true
	sf.rows.Scan(f.Cursor, rows.In(tableSignalSubscription).Text(f.Name).End(), func(key, value []byte) bool {
		// Passing over a subscription is much cheaper than loading its instance.
		visited++
		if len(owed) == limit || visited > 16*limit {
			f.Cursor = slices.Clone(key)
			finished = false
			return false
		}
		if seen := rows.Number(value); f.Signal == nil && seen == 0 || f.Signal != nil && f.owes(seen) {
			instance, _ := instanceAndWait(key)
			owed = append(owed, instance)
		}
		return true
	})
	for _, key := range slices.Compact(owed) {
		caughtUp := !sf.batchSpent(since) && sf.serveSubscriber(f.Name, key)
		sf.instances.cache.release()
		if !caughtUp {
			f.Cursor = rows.In(tableSignalSubscription).Text(f.Name).Key(key)
			finished = false
			break
		}
	}
	f.changed = true
	if !finished {
		return
	}
	if !f.LeadsToSignalWait || !sf.rows.Any(fanoutBarrierKey(f)) {
		sf.end(f)
		return
	}
	sf.open.remove(f)
	f.Walked = true
	f.Variables = nil
	sf.open.add(f)
}

// serveSubscriber reports whether the fan-out is done with an instance.
func (sf *signalFanouts) serveSubscriber(name string, key uint64) bool {
	if i := sf.instances.get(key); i != nil {
		return sf.catchUp(i)
	}
	return sf.signalWaits.dropSubscriptions(name, key)
}

// owes reports whether a subscription whose row holds this serial is owed the fan-out's signal.
func (f *fanout) owes(seen uint64) bool { return seen != 0 && seen < f.Serial }

// end removes a finished fan-out, and reports its count.
func (sf *signalFanouts) end(f *fanout) {
	sf.open.remove(f)
	if f.stored {
		sf.rows.Delete(rows.In(tableFanout).Number(f.Serial))
	}
	switch {
	case f.Signal == nil:
	case f.Signal.Key == 0:
		sf.fallback.onFanoutEnded(f)
	default:
		if f.LeadsToSignalWait {
			sf.effects.Released = append(sf.effects.Released, f.Signal.Key)
		}
		sf.outbox.send(sf.resultEnvelope(f.Signal, f.Reached))
	}
}

func (sf *signalFanouts) resultEnvelope(signal *record.Signal, instances uint64) *record.Envelope {
	return &record.Envelope{Slot: keys.Slot(signal.Key), FanoutResult: &record.FanoutResult{
		Signal: signal.Key, Name: signal.Name, RequestId: signal.RequestId, FirstSlot: sf.Slots.First, LastSlot: sf.Slots.Last, Instances: instances,
	}}
}

// catchUp gives an instance the signals that it is owed, in the order in which they were logged, and
// reports whether it has had them all. Everything that moves an instance calls it first and waits
// until it reports true. So nothing overtakes a signal, however far off the fan-out's cursor still
// is.
//
// A multi-instance can have thousands of waits for one signal. catchUp stops when the meter is
// exhausted, but not before its first delivery. Each subscription's row says what that wait has had.
func (sf *signalFanouts) catchUp(i *instance) bool {
	if len(sf.open.queue) == 0 || !i.Awaits(process.SignalWait) {
		return true
	}
	since := sf.runner.Work()
	if i.HasPending() && !sf.openPendingWaits(i, since) {
		return false
	}
	delivered := false
	for f := sf.firstOwed(i); f != nil; f = sf.firstOwed(i) {
		// The journal needs the variables only once.
		repeat := false
		for w := range i.Waits() {
			if w.Kind != process.SignalWait || w.Name != f.Name || !f.owes(sf.seenBy(i, w)) {
				continue
			}
			if delivered && sf.meter.Exhausted() {
				return false
			}
			sf.deliverSignal(f, i, w, process.Cause{Time: sf.meta.Now, RequestID: f.Signal.RequestId, Brief: sf.batchSpent(since), Repeat: repeat})
			delivered = true
			repeat = true
		}
		f.Reached++
		f.changed = true
	}
	return true
}

// deliverOwed is catchUp for a command that can no longer be put off. Such commands have called
// catchUp before they changed anything, so little or nothing is left to do.
func (sf *signalFanouts) deliverOwed(i *instance) {
	for !sf.catchUp(i) {
	}
}

func (sf *signalFanouts) deliverSignal(f *fanout, i *instance, w *process.Wait, cause process.Cause) {
	sf.rows.Put(signalSubscriptionKey(i.Key, w), rows.NumberValue(f.Serial))
	sf.instances.record(i, sf.runner.Signal(i.Instance, cause, w.ID, f.Signal.Key, f.Variables))
	if f.LeadsToSignalWait && sf.barriers.keyFor(i) != 0 {
		sf.rows.Put(fanoutBarrierKey(f).Key(i.Key), []byte{})
		sf.barriers.reviews = append(sf.barriers.reviews, i.Key)
	}
}

// seenBy returns the serial in the subscription of a wait.
func (sf *signalFanouts) seenBy(i *instance, w *process.Wait) uint64 {
	return rows.Number(sf.rows.Get(signalSubscriptionKey(i.Key, w)))
}

// firstOwed returns the oldest fan-out that owes an instance its signal, or nil.
func (sf *signalFanouts) firstOwed(i *instance) (first *fanout) {
	sf.meter.ChargeWork(i.Breadth())
	for w := range i.Waits() {
		if w.Kind != process.SignalWait || len(sf.open.byName[w.Name]) == 0 {
			continue
		}
		seen := sf.seenBy(i, w)
		for _, f := range sf.open.byName[w.Name] {
			sf.meter.ChargeWork(1)
			if first != nil && f.Serial >= first.Serial {
				break // They are in the order of their serials.
			}
			if f.Signal != nil && f.owes(seen) {
				first = f
			}
		}
	}
	return first
}

// openPendingWaits opens an instance's waits for the names that the directory has now confirmed. It
// reports false if the meter stopped it, which it does not before the first wait.
func (sf *signalFanouts) openPendingWaits(i *instance, since int) bool {
	opened := false
	for w := range i.Waits() {
		if !w.Pending || !sf.signalWaits.interest(w.Name).Listening {
			continue
		}
		if opened && sf.meter.Exhausted() {
			return false
		}
		sf.rows.Put(signalSubscriptionKey(i.Key, w), rows.NumberValue(sf.meta.Serial))
		sf.instances.record(i, sf.runner.OpenSignalWait(i.Instance, process.Cause{Time: sf.meta.Now, Brief: sf.batchSpent(since)}, w.ID))
		opened = true
	}
	return true
}
