package shard

import (
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// signalFanouts delivers signals to this shard's subscriptions. It owns tableFanout, tableSeenSignal
// and tableFanoutHold.
//
// The problem: one signal can have a million subscribers on a shard, which is far too much for one
// commit. Yet each instance must behave as if it had got the signal at the moment that the shard
// logged it.
//
// The invariant: an instance is owed a signal exactly if it has a subscription whose serial is set and less than the
// fan-out's, and its mark for the name is before the signal. It is given no later input while it is owed one.
//
// The steps:
//
//  1. onSignal records the signal's id, so that a repeat is ignored, and begins a fan-out with the
//     next serial.
//  2. Each Work command delivers a batch, in which the names take turns. It moves the mark
//     of each instance that it serves, and saves the cursor in the same commit, so a new leader
//     resumes without a gap or a repeat. A delivery that is behind postpones costly steps (step_allowance.go), and a process
//     whose deliveries are costly all the same is served in several passes (signal_fanout_passes.go).
//  3. Any other command that is about to give an instance an input first calls catchUp, which delivers what
//     that instance is owed ahead of the cursor (signal_delivery.go).
//  4. The fan-out ends when it has served them all, and the holds of its deliveries have ended.
//     The shard then sends its count to the shard of the signal's name.
//
// A fan-out without a signal walks the same rows, to open the waits that were pending until the
// directory confirmed this shard's interest.
type signalFanouts struct {
	*state
	instances   *instanceTable
	signalWaits *signalWaits
	outbox      *outbox
	retained    *retainedSignals
	families    *familyTable
	holds       *holdTable

	// list is nil until open has loaded it.
	list *fanoutList
	// servedFirst counts the subscriptions that first batches have served in the current commit.
	servedFirst int
	// catchingUp is the instance that catchUp is serving, and ungiven has the signals that it has yet to be given.
	catchingUp *process.Instance
	ungiven    []*fanout
	// postponed says that a delivery has left its step for later, and workLeft guesses the work of the waits that it has left.
	postponed bool
	workLeft  int
}

const (
	// firstBatch is how many subscriptions are served as a signal arrives. That finishes a narrow fan-out
	// without another commit.
	firstBatch = 8
	// firstBatchWork ends a first batch early. It is work in the signal's own command, where admission cannot
	// see a load, and where the acknowledgements of other signals wait for it.
	firstBatchWork = 50_000
	// There is no first batch while maxOpenForFirst fan-outs are open, or once an entry has served firstPerEntry
	// subscriptions in that way. A flood then waits in the fan-outs, where it is measured and takes turns with
	// other work, and not in the log.
	maxOpenForFirst, firstPerEntry = 64, 512
	// perTurn is the fewest subscriptions of one name that are served in its turn.
	perTurn = 32
	// passesPerDelivery is how much cheaper it is to pass over a subscription than to load its instance.
	passesPerDelivery = 16
)

// open returns the unfinished fan-outs. They are loaded at their first use, so a follower that only
// takes write sets never reads them.
func (sf *signalFanouts) open() *fanoutList {
	if sf.list == nil {
		sf.list = loadFanouts(sf.rows)
	}
	return sf.list
}

// delivering reports whether any fan-out has subscriptions left to serve.
func (sf *signalFanouts) delivering() bool { return sf.open().delivering() }

// isUnfinished reports whether a signal has a fan-out that has not ended.
func (sf *signalFanouts) isUnfinished(signal uint64) bool { return sf.open().bySignal[signal] != nil }

// save writes the fan-outs that the commit has changed, and so ends it.
func (sf *signalFanouts) save() {
	sf.servedFirst = 0
	if sf.list == nil {
		return
	}
	for _, f := range sf.list.changed {
		f.changed = false
		if !f.ended {
			sf.rows.Put(rows.In(tableFanout).Number(f.Serial), sf.encode(f))
			f.stored = true
		}
	}
	clear(sf.list.changed)
	sf.list.changed = sf.list.changed[:0]
}

func seenSignalKey(name, requestID string) rows.Key {
	return rows.In(tableSeenSignal).Text(name).Text(requestID)
}

// onSignal receives a signal from the shard of its name.
func (sf *signalFanouts) onSignal(m *record.Envelope) {
	signal := m.Signal
	if signal.Reminder {
		sf.reportAgain(signal)
		return
	}
	seen := rows.Load[record.SeenSignal](sf.rows, seenSignalKey(signal.Name, signal.RequestId))
	// An id that is used again, once it has been forgotten, gets a greater key.
	if seen.GetKey() >= signal.Key {
		return
	}
	if seen != nil && seen.Key == 0 || sf.repeatsLostSignal(signal, seen) {
		sf.adopt(signal, seen)
		return
	}
	if sf.signalWaits.interest(signal.Name) == nil {
		// A late copy of an old registration may have put this shard back in the directory.
		sf.signalWaits.withdraw(signal.Name)
	}
	sf.rows.Put(seenSignalKey(signal.Name, signal.RequestId), sf.encode(&record.SeenSignal{Key: signal.Key, Fingerprint: signal.Fingerprint, At: sf.meta.Now}))
	sf.begin(&record.Fanout{Name: signal.Name, Signal: signal, Variables: m.Variables, Slot: sf.Slots.First, Cause: sf.cause.record()})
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

// begin adds a fan-out and runs its first batch, unless the shard is behind or the signal is costly.
func (sf *signalFanouts) begin(row *record.Fanout) {
	row.Serial = sf.nextSerial()
	row.Cursor = rows.In(tableSignalSubscription).Text(row.Name)
	row.BegunAt = sf.microseconds()
	row.Turn = row.Serial
	row.TurnAt = row.BegunAt
	f := &fanout{Fanout: row}
	if f.Signal != nil {
		sf.signalWaits.retainSent(&record.SignalInput{Signal: f.Signal, Variables: f.Variables, At: sf.meta.Now, Serial: f.Serial, From: f.Cause.From, Held: len(f.Cause.Holds) > 0})
	}
	sf.open().add(f)
	sf.open().touch(f)
	if len(sf.open().bySerial) <= maxOpenForFirst && sf.servedFirst < firstPerEntry && !f.Signal.GetCostly() {
		sf.instances.models.leavingParsing(true, func() {
			sf.inSlice(firstBatchWork, func() { sf.servedFirst += sf.run(f, firstBatch, sf.runner.Work()) })
		})
	}
	if f.Signal != nil && !f.Walked {
		sf.estimate(f)
	}
}

// runBatch gives the names their turns, so that neither a wide signal nor a flood of one name delays the others.
func (sf *signalFanouts) runBatch(limit int) {
	since := sf.runner.Work()
	open := sf.open()
	share := max(perTurn, limit/max(1, len(open.byName)))
	for limit > 0 && open.delivering() && !sf.sliceSpent(since) {
		limit -= sf.runTurn(open.next().Name, min(share, limit), since)
	}
}

// runTurn runs a name's fan-outs, oldest first, and returns how much of the limit they used. An instance
// takes all that it is owed at once, so the later ones often have nothing left to do but to end.
func (sf *signalFanouts) runTurn(name string, limit, since int) (used int) {
	before := sf.runner.Work()
	for queue := sf.open().ofName(name); len(queue) > 0 && used < limit && !sf.sliceSpent(since); queue = sf.open().ofName(name) {
		used += max(1, sf.run(queue[0], min(limit-used, max(firstDraw, used)), since))
	}
	if sf.ahead.stoppedAt != 0 && sf.runner.Work() == before {
		return used // The name keeps its turn, or the models of other names could displace the one that is parsed for it.
	}
	sf.ahead.stoppedAt = 0
	sf.open().sendToBack(name, sf.nextSerial(), sf.microseconds())
	return used
}

// run serves up to limit subscriptions from a fan-out's cursor on, and ends the fan-out if they were
// the last. since is the runner's work when the batch began. It returns how much of the limit it used.
func (sf *signalFanouts) run(f *fanout, limit, since int) int {
	sf.meter.ChargeLoad(len(f.Variables))
	var owed []uint64
	visited := 0
	finished := true
	sf.rows.Scan(f.Cursor, rows.In(tableSignalSubscription).Text(f.Name).End(), func(key, value []byte) bool {
		visited++
		if len(owed) == limit || visited > passesPerDelivery*limit {
			f.Cursor = slices.Clone(key)
			finished = false
			return false
		}
		if seen := rows.Number(value); f.Signal == nil && seen == 0 || f.Signal != nil && f.owes(seen) && !f.passesOver(key, value) {
			instance, _ := instanceAndWait(key)
			owed = append(owed, instance)
		}
		return true
	})
	for _, key := range slices.Compact(owed) {
		caughtUp := !sf.sliceSpent(since) && !sf.instances.models.stopsAtInstance(key) && sf.serveSubscriber(f, key)
		sf.instances.release()
		if !caughtUp {
			f.Cursor = rows.In(tableSignalSubscription).Text(f.Name).Key(key)
			finished = false
			break
		}
	}
	sf.open().touch(f)
	if finished && !f.beginNextPass() {
		sf.open().dequeue(f)
		f.Walked = true
		f.Variables = nil
		if f.holds == 0 {
			sf.end(f)
		}
	}
	return max(len(owed), visited/passesPerDelivery)
}

// serveSubscriber reports whether the fan-out is done with an instance.
func (sf *signalFanouts) serveSubscriber(f *fanout, key uint64) bool {
	// In a flood, an earlier fan-out has mostly brought this signal too, and the instance need not be loaded.
	if f.Signal != nil && len(sf.open().ofName(f.Name)) > 1 && !f.follows(sf.signalWaits.signalMark(key, f.Name)) {
		return true
	}
	before := sf.meter.Reading()
	i := sf.instances.get(key)
	if i == nil {
		return sf.signalWaits.dropSubscriptions(f.Name, key)
	}
	caughtUp := sf.catchUpUntil(i, sf.sliceEnd)
	f.chargeQuota(processHash(i.Instance), sf.meter.Reading().Minus(before))
	return caughtUp
}

// owes reports whether a subscription whose row holds this serial opened before the fan-out's signal.
func (f *fanout) owes(seen uint64) bool { return seen != 0 && seen < f.Serial }

// moment returns when the shard logged a fan-out's signal.
func (f *fanout) moment() moment { return moment{f.BegunAt / millisecond, f.Serial} }

func (f *fanout) follows(mark moment) bool { return mark.before(f.moment()) }

// end removes a finished fan-out, and reports its count.
func (sf *signalFanouts) end(f *fanout) {
	sf.open().forget(f)
	if f.stored {
		sf.rows.Delete(rows.In(tableFanout).Number(f.Serial))
	}
	if f.Signal != nil {
		m := sf.resultEnvelope(f.Signal, f.Reached)
		m.FanoutResult.Cost = unlessNegligible(sf.timeFor(f.Work))
		if f.Newest != 0 {
			m.FanoutResult.Reach = &record.Reach{FirstSlot: sf.Slots.First, LastSlot: sf.Slots.Last, Oldest: f.Oldest, Newest: f.Newest}
		}
		sf.outbox.send(m)
	}
}

func (sf *signalFanouts) resultEnvelope(signal *record.Signal, instances uint64) *record.Envelope {
	return &record.Envelope{Slot: keys.Slot(signal.Key), FanoutResult: &record.FanoutResult{
		Signal: signal.Key, Name: signal.Name, RequestId: signal.RequestId, FirstSlot: sf.Slots.First, LastSlot: sf.Slots.Last, Instances: instances,
	}}
}

// WideFanouts returns the serial of the oldest unfinished fan-out of each name, for up to limit names.
func (sf *signalFanouts) WideFanouts(limit int) (serials []uint64) {
	for turn := sf.open().turns.Front(); turn != nil && len(serials) < limit; turn = turn.Next() {
		serials = append(serials, turn.Value.(*fanoutQueue).fanouts[0].Serial)
	}
	return serials
}

// UpcomingSubscribers is UpcomingTimers for the instances that one of WideFanouts has yet to reach.
func (sf *signalFanouts) UpcomingSubscribers(serial uint64, cursor []byte, limit int) (instances [][]byte, next []byte) {
	f := sf.open().bySerial[serial]
	next = sf.instances.visitWaits(slices.MaxFunc([][]byte{cursor, f.Cursor}, slices.Compare), rows.In(tableSignalSubscription).Text(f.Name).End(), limit,
		func(_, instance []byte) { instances = append(instances, instance) })
	return instances, next
}
