package shard

import (
	"cmp"
	"math"
	"slices"
	"sort"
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
// than the fan-out's. Nothing moves an instance while it is owed a signal, except along the paths that it has
// left to run before an interrupting one.
//
// The steps:
//
//  1. onSignal records the signal's id, so that a repeat is ignored, and begins a fan-out with the
//     next serial.
//  2. Each Work command delivers a batch, in which the names take turns. It writes the fan-out's serial
//     into each subscription that it serves, and saves the cursor in the same commit, so a new leader
//     resumes without a gap or a repeat. A delivery that is behind postpones costly steps (step_allowance.go), and a process
//     whose deliveries are costly all the same is served in several passes (signal_fanout_passes.go).
//  3. Any other command that is about to move an instance first calls catchUp, which delivers what
//     that instance is owed ahead of the cursor.
//  4. The fan-out ends when it has served them all, and the barriers that its deliveries raised have ended.
//     The shard then sends its count to the shard of the signal's name.
//
// A fan-out without a signal walks the same rows, to open the waits that were pending until the
// directory confirmed this shard's interest.
type signalFanouts struct {
	*state
	instances   *instanceTable
	signalWaits *signalWaits
	outbox      *outbox
	barriers    *ackBarriers
	sweeps      *sweepQueue

	// list is nil until open has loaded it.
	list *fanoutList
	// servedFirst counts the subscriptions that first batches have served in the current commit.
	servedFirst int
}

const (
	// firstBatch is how many subscriptions are served as a signal arrives. That finishes a narrow fan-out
	// without another commit.
	firstBatch = 8
	// firstBatchWork ends a first batch early. It is work in the signal's own command, where admission cannot
	// see a backlog, and where the acknowledgements of other signals wait for it.
	firstBatchWork = 50_000
	// There is no first batch while maxOpenForFirst fan-outs are open, or once an entry has served firstPerEntry
	// subscriptions in that way. A flood then waits in the fan-outs, where it is measured and takes turns with
	// other work, and not in the log.
	maxOpenForFirst, firstPerEntry = 64, 512
	// perTurn is the fewest subscriptions of one name that are served in its turn.
	perTurn = 32
	// passesPerDelivery is how much cheaper it is to pass over a subscription than to load its instance.
	passesPerDelivery = 16
	// minSeenFor is the least time that a shard remembers a signal or a call, however short the dedup
	// window. No copy of an envelope is in flight for so long.
	minSeenFor = int64(time.Hour / time.Millisecond)
)

// open returns the unfinished fan-outs. They are loaded at their first use, so a follower that only
// takes write sets never reads them.
func (sf *signalFanouts) open() *fanoutList {
	if sf.list == nil {
		sf.list = loadFanouts(sf.rows)
	}
	return sf.list
}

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
	if sf.repeatsLostSignal(signal, seen) {
		sf.adopt(signal, seen)
		return
	}
	if sf.signalWaits.interest(signal.Name) == nil {
		// A late copy of an old registration may have put this shard back in the directory.
		sf.signalWaits.withdraw(signal.Name)
	}
	sf.rows.Put(seenSignalKey(signal.Name, signal.RequestId), sf.encode(&record.SeenSignal{Key: signal.Key, Fingerprint: signal.Fingerprint, At: sf.meta.Now}))
	sf.begin(&record.Fanout{Name: signal.Name, Signal: signal, Variables: m.Variables, Slot: sf.Slots.First})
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
		sf.instances.cache.release()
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
		if f.barriers == 0 {
			sf.end(f)
		}
	}
	return max(len(owed), visited/passesPerDelivery)
}

// serveSubscriber reports whether the fan-out is done with an instance.
func (sf *signalFanouts) serveSubscriber(f *fanout, key uint64) bool {
	before := sf.meter.Reading()
	i := sf.instances.get(key)
	if i == nil {
		return sf.signalWaits.dropSubscriptions(f.Name, key)
	}
	caughtUp := sf.catchUpUntil(i, sf.sliceEnd)
	f.chargeQuota(processHash(i.Instance), sf.meter.Reading().Minus(before))
	return caughtUp
}

// owes reports whether a subscription whose row holds this serial is owed the fan-out's signal.
func (f *fanout) owes(seen uint64) bool { return seen != 0 && seen < f.Serial }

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

// catchUp gives an instance the signals that it is owed, in the order in which they were logged, and
// reports whether it has had them all. Everything that moves an instance calls it first and waits
// until it reports true. So nothing overtakes a signal, however far off the fan-out's cursor still
// is.
//
// A multi-instance can have thousands of waits for one signal. catchUp stops when the meter is
// exhausted, but not before its first delivery. Each subscription's row says what that wait has had.
func (sf *signalFanouts) catchUp(i *instance) bool { return sf.catchUpUntil(i, math.MaxInt) }

// catchUpUntil is catchUp that also stops between two signals, once the meter's reading has reached some work.
func (sf *signalFanouts) catchUpUntil(i *instance, work int) bool {
	if !sf.open().delivering() || !i.Awaits(process.SignalWait) {
		return true
	}
	since := sf.runner.Work()
	if i.HasPending() && !sf.openPendingWaits(i, since) {
		return false
	}
	delivered := false
	for f := sf.firstOwed(i); f != nil; f = sf.firstOwed(i) {
		if delivered && sf.meter.Reading().Work >= work {
			return false
		}
		// The journal needs the variables only once.
		repeat := false
		for w := range i.Waits() {
			if w.Kind != process.SignalWait || w.Name != f.Name || !f.owes(sf.seenBy(i, w)) {
				continue
			}
			if delivered && sf.meter.Exhausted() {
				return false
			}
			if !repeat && !sf.runPathsBefore(i, w) {
				return false
			}
			if i.Wait(w.ID) == nil {
				continue // One of those paths has ended it.
			}
			sf.deliverSignal(f, i, w, process.Cause{Time: sf.meta.Now, RequestID: f.Signal.RequestId, Brief: sf.batchSpent(since), Repeat: repeat})
			delivered = true
			repeat = true
		}
		f.Reached++
	}
	return true
}

// runPathsBefore lets an instance run the paths that the event of w could cut off or overtake. Earlier events leave such paths
// when an entry has no budget for them. It reports false if the meter stopped it while results were still
// postponed. It does not wait for the end of the last path, which may be an endless loop.
func (sf *signalFanouts) runPathsBefore(i *instance, w *process.Wait) bool {
	for i.Wait(w.ID) != nil {
		pause := i.PauseBefore(w, sf.meta.Now)
		if pause == nil {
			break
		}
		sf.instances.record(i, sf.runner.FireTimer(i.Instance, process.Cause{Time: sf.meta.Now}, pause.ID))
		if !i.HasBacklog() {
			break
		}
		if sf.meter.Exhausted() {
			return false
		}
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
	before := sf.meter.Reading().Work
	sf.rows.Put(signalSubscriptionKey(i.Key, w), subscriptionValue(i.Instance, f.Serial))
	mark := sf.barriers.mark(i)
	postponed := false
	sf.barriers.causedBy(stepCause{chain: chain{f.Signal.Depth, string(f.Signal.ChainNames)}}, func() {
		sf.stepAfterEvent(i.Instance, (sf.microseconds()-f.BegunAt)/millisecond, func(brief bool) {
			postponed = brief
			cause.Brief = cause.Brief || brief
			sf.instances.record(i, sf.runner.Signal(i.Instance, cause, w.ID, f.Signal.Key, f.Variables))
		})
		if f.Signal.Depth == unfollowed || sf.barriers.keySince(mark, i) == 0 {
			return
		}
		if sf.open().block(f, i.Key, sf.meta.Serial) {
			sf.rows.Put(fanoutBarrierKey(f, i.Key), rows.NumberValue(sf.meta.Serial))
		}
		sf.barriers.reviews = append(sf.barriers.reviews, i.Key)
	})
	work := int64(deliveryWork + sf.meter.Reading().Work - before)
	if postponed && f.Deliveries > 0 {
		// Admission must see the steps that are still to come, or a flood of signals would pile them up without end.
		work = max(work, f.Work/f.Deliveries)
	}
	block := keys.Block(i.Key)
	f.Oldest, f.Newest = min(cmp.Or(f.Oldest, block), block), max(f.Newest, block)
	f.Deliveries++
	f.Work += work
	sf.open().touch(f)
}

// onBarrierEnded takes an instance off the lists of the fan-outs that wait for its barrier, and for which that has ended.
func (sf *signalFanouts) onBarrierEnded(instance uint64, ended func(blockedFanout) bool) {
	for _, f := range sf.open().unblock(instance, ended) {
		sf.rows.Delete(fanoutBarrierKey(f, instance))
	}
}

// endUnblocked ends the fan-outs whose last barrier has ended.
func (sf *signalFanouts) endUnblocked() {
	open := sf.open()
	for _, f := range open.unblocked {
		sf.end(f)
	}
	open.unblocked = nil
}

// seenBy returns the serial in the subscription of a wait.
func (sf *signalFanouts) seenBy(i *instance, w *process.Wait) uint64 {
	return rows.Number(sf.rows.Get(signalSubscriptionKey(i.Key, w)))
}

// firstOwed returns the oldest fan-out that owes an instance its signal, or nil.
func (sf *signalFanouts) firstOwed(i *instance) (first *fanout) {
	sf.meter.ChargeWork(i.Breadth())
	for w := range i.Waits() {
		if w.Kind != process.SignalWait {
			continue
		}
		queue := sf.open().ofName(w.Name)
		if len(queue) == 0 {
			continue
		}
		seen := sf.seenBy(i, w)
		if seen == 0 {
			continue // The wait is pending.
		}
		unseen := sort.Search(len(queue), func(n int) bool { return queue[n].owes(seen) })
		for _, f := range queue[unseen:] {
			sf.meter.ChargeWork(1)
			if f.Signal == nil {
				continue
			}
			if first == nil || f.Serial < first.Serial {
				first = f
			}
			break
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
		sf.rows.Put(signalSubscriptionKey(i.Key, w), subscriptionValue(i.Instance, sf.meta.Serial))
		sf.instances.record(i, sf.runner.OpenSignalWait(i.Instance, process.Cause{Time: sf.meta.Now, Brief: sf.batchSpent(since)}, w.ID))
		opened = true
	}
	return true
}
