package shard

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// This is the part of signalFanouts that gives one instance its signals.
//
// The invariant: an instance is given a signal once, as an input of its family, and its mark for the name then
// moves past it. The signal reaches the waits that the instance has when its turn comes.

func signalMarkKey(instance uint64, name string) rows.Key {
	return annex(instance, annexSignalMark).Text(name)
}

// signalMark returns the moment up to which an instance has been given the signals of a name.
func (sw *signalWaits) signalMark(instance uint64, name string) moment {
	return momentAt(sw.rows.Get(signalMarkKey(instance, name)))
}

// catchUp gives an instance the signals that it is owed, in the order in which they were logged, and
// reports whether it has had them all. Everything that gives an instance an input calls it first and waits
// until it reports true. So nothing overtakes a signal, however far off the fan-out's cursor still
// is. It stops when the meter is exhausted, but not before its first delivery.
func (sf *signalFanouts) catchUp(i *instance) bool { return sf.catchUpUntil(i, math.MaxInt) }

// catchUpUntil is catchUp that also stops between two signals, once the meter's reading has reached some work.
func (sf *signalFanouts) catchUpUntil(i *instance, work int) bool {
	if !sf.open().delivering() || !i.Awaits(process.SignalWait) {
		return true
	}
	sf.ungiven = sf.owedTo(i.Instance)
	sf.catchingUp = i.Instance
	defer func() { sf.catchingUp = nil }()
	if i.HasPending() && !sf.openPendingWaits(i) {
		return false
	}
	for len(sf.ungiven) > 0 {
		f := sf.ungiven[0]
		sf.ungiven = sf.ungiven[1:]
		sf.give(f, i)
		if sf.meter.Exhausted() || sf.meter.Reading().Work >= work {
			break
		}
	}
	return len(sf.ungiven) == 0
}

// owedTo returns the fan-outs that owe an instance their signals, oldest first.
func (sf *signalFanouts) owedTo(inst *process.Instance) (owed []*fanout) {
	if inst == sf.catchingUp {
		return sf.ungiven
	}
	sf.meter.ChargeWork(inst.Breadth())
	judged := map[string]bool{}
	for w := range inst.Waits() {
		if w.Kind != process.SignalWait || w.Pending || judged[w.Name] {
			continue
		}
		queue := sf.open().ofName(w.Name)
		if len(queue) == 0 {
			continue
		}
		row := sf.rows.Get(signalSubscriptionKey(inst.Key, w))
		if row == nil {
			continue // The running step has opened it.
		}
		judged[w.Name] = true // The name's oldest wait decides.
		mark := sf.signalWaits.signalMark(inst.Key, w.Name)
		first := sort.Search(len(queue), func(n int) bool { return queue[n].owes(rows.Number(row)) && queue[n].follows(mark) })
		owed = append(owed, queue[first:]...)
	}
	sf.meter.ChargeWork(len(owed))
	slices.SortFunc(owed, bySerial)
	return slices.DeleteFunc(owed, func(f *fanout) bool { return f.Signal == nil })
}

// beforeOwed returns the moment just before the first of some fan-outs that has a name, or else the present one.
func (sw *signalWaits) beforeOwed(owed []*fanout, name string) moment {
	if n := slices.IndexFunc(owed, func(f *fanout) bool { return f.Name == name }); n >= 0 {
		return moment{owed[n].moment().at, owed[n].Serial - 1}
	}
	return sw.moment()
}

// give submits a fan-out's signal to an instance.
func (sf *signalFanouts) give(f *fanout, i *instance) {
	before := sf.meter.Reading().Work
	c := causeOf(f.Cause)
	c.arrival = f.moment()
	hold := holdFor(keys.Slot(i.Key), f.Serial, "")
	if len(c.holds) > 0 {
		c.holds = []uint64{hold}
	} else {
		f.Reached++ // The fan-out may have ended by the signal's turn.
	}
	sf.rows.Put(signalMarkKey(i.Key, f.Name), c.arrival.place())
	block := keys.Block(i.Key)
	f.Oldest = min(cmp.Or(f.Oldest, block), block)
	f.Newest = max(f.Newest, block)
	sf.postponed = false
	sf.workLeft = 0
	sf.causedBy(c, func() {
		in := &record.Input{At: c.arrival.at, Signal: &record.SignalInput{Signal: f.Signal, Variables: f.Variables, At: c.arrival.at, Serial: f.Serial}}
		_, isQueued := sf.families.submit(i, in)
		sf.postponed = sf.postponed || isQueued
	})
	if sf.holds.joinFanout(hold, f.Serial) {
		f.holds++
		sf.rows.Insert(fanoutHoldKey(f.Serial, hold), []byte{})
	}
	work := int64(deliveryWork + sf.meter.Reading().Work - before + sf.workLeft)
	if sf.postponed && f.Deliveries > 0 {
		// Admission must see the steps that are still to come, or a flood of signals would pile them up without end.
		work = max(work, f.Work/f.Deliveries)
	}
	f.Deliveries++
	f.Work += work
	sf.open().touch(f)
}

// onHoldEnded is told that the runs which a fan-out has caused in one slot are settled.
func (sf *signalFanouts) onHoldEnded(serial, hold uint64) {
	f := sf.open().bySerial[serial] // This may load the list, which must still count the hold.
	sf.rows.Delete(fanoutHoldKey(serial, hold))
	f.holds--
	if f.holds == 0 && f.Walked {
		sf.end(f)
	}
}

// take gives a signal its turn at an instance, which may be nil. A multi-instance can have thousands of waits for it.
// Each gets it once the work of the one before has ended, so the rest may become a task of the run.
func (sf *signalFanouts) take(i *instance, in *record.SignalInput) {
	takers := sf.takersOf(i, in)
	if in.Missed != nil {
		sf.takeCollected(i, in, len(takers) > 0)
	} else if len(takers) > 0 {
		sf.count(in)
	}
	if len(takers) > 1 {
		sf.families.running(i.Instance)
	}
	since := sf.runner.Work()
	for n, w := range takers {
		if i.Wait(w.ID) == nil {
			continue
		}
		if n > 0 && (i.Running() || sf.batchSpent(since)) {
			sf.workLeft = (len(takers) - n) * (sf.runner.Work() - since) / n
			sf.families.addTask(i.Instance, math.MaxUint64, &record.Input{Instance: i.Key, Signal: in})
			return
		}
		sf.deliver(i, w, in)
	}
}

// count is told that a journal is about to show a signal, as received or as queued.
func (sf *signalFanouts) count(in *record.SignalInput) {
	if f := sf.open().bySerial[in.Serial]; f != nil && len(f.Cause.Holds) > 0 {
		f.Reached++
		sf.open().touch(f)
	}
	in.Serial = 0 // It counts once.
}

// takersOf returns the waits that a signal has yet to reach. They were all open as its turn began.
func (sf *signalFanouts) takersOf(i *instance, in *record.SignalInput) (takers []*process.Wait) {
	if i == nil || !i.Awaits(process.SignalWait) {
		return nil
	}
	in.ThroughWait = cmp.Or(in.ThroughWait, i.Version)
	sf.meter.ChargeWork(i.Breadth())
	for w := range i.Waits() {
		if w.Kind == process.SignalWait && !w.Pending && w.Name == in.Signal.Name && in.AfterWait < w.ID && w.ID <= in.ThroughWait {
			takers = append(takers, w)
		}
	}
	return takers
}

func (sf *signalFanouts) deliver(i *instance, w *process.Wait, in *record.SignalInput) {
	c := sf.cause
	if c.from < w.OpenedAt {
		c.from = max(c.from, sf.signalWaits.causeOf(i.Key, w).from)
	}
	sf.causedBy(c, func() {
		sf.stepAfterEvent(i.Instance, sf.meta.Now-in.At, func(brief bool) {
			sf.postponed = sf.postponed || brief
			// The journal needs the variables only once.
			step := process.Cause{Time: sf.meta.Now, RequestID: in.Signal.RequestId, Brief: brief || sf.meter.Exhausted(), Repeat: in.AfterWait != 0}
			sf.instances.record(i, sf.runner.Signal(i.Instance, step, w.ID, in.Signal.Key, in.Variables))
		})
	})
	in.AfterWait = w.ID
}

// openPendingWaits opens an instance's waits for which the name's shard has now answered. It
// reports false if the meter stopped it, which it does not before the first wait.
func (sf *signalFanouts) openPendingWaits(i *instance) bool {
	opened := false
	for w := range i.Waits() {
		if !w.Pending {
			continue
		}
		c := sf.signalWaits.causeOf(i.Key, w)
		if !sf.signalWaits.covers(w.Name, c) {
			continue
		}
		if opened && sf.meter.Exhausted() {
			return false
		}
		sf.instances.record(i, sf.runner.OpenSignalWait(i.Instance, process.Cause{Time: sf.meta.Now}, w.ID))
		sf.rows.Delete(signalSubscriptionKey(i.Key, w))
		c.holds = sf.families.holdsOf(i.Instance, w)
		sf.causedBy(c, func() { sf.signalWaits.subscribe(i.Instance, w) })
		sf.families.answered(i.Instance, w)
		opened = true
	}
	return true
}
