package shard

import (
	"cmp"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// Admission of signals.
//
// The problem: a signal is a few bytes to accept, and can be a million deliveries on other shards.
// Once it is stored they are all owed, within 5 s. So it must be refused beforehand, by the shard of
// its name, which cannot see that work.
//
// The rule: each row of a name's directory says until when that shard is busy with the name's
// earlier signals. A new signal is refused while that is more than maxSignalWait away.
//
// The steps:
//
//  1. A shard that begins a fan-out estimates its cost from the first batch and the number of
//     subscriptions, and turns that into time by the share that its leader's scheduler gives
//     to deliveries. Its receipt reports that, and how long the name's fan-outs will take there.
//     Its FanoutResult reports what the cost really was.
//  2. The name's shard writes both into the directory. It adds the cost for each signal that it
//     accepts, so a burst is limited before any receipt for it has come. While the shard is busy, it adds
//     the pace instead, which includes the turns of other names.
//  3. The time runs out by itself. So a shard that is down gets nothing refused for long, and a
//     split has no counts to repair.
//
// Names take turns on each shard, so a name that is not flooded is neither delayed much nor refused.
// But a flood can use each name only once. So the name's shard refuses all signals that have
// subscribers while its own fan-outs, or its envelopes, are maxSharedWait behind.
//
// Everything here is decided from rows and the log's time, after the request id has been looked up.
// Durations are in microseconds, and so are costs, except that a fan-out's own row has its cost in the meter's units.
const (
	millisecond = 1000
	// maxSignalWait leaves most of the 5 s to the signal's own deliveries, and to errors of the estimate.
	maxSignalWait, maxSharedWait = 1000 * millisecond, 2000 * millisecond
	// maxReportedDelay keeps one late receipt from getting a name refused for long.
	maxReportedDelay = 3000 * millisecond
	// sharedRefusal is how long all signals are refused after an envelope was maxSharedWait late.
	sharedRefusal = 250 * millisecond
	// A cost below negligibleCost is not worth the writes to the directory.
	negligibleCost = millisecond

	// deliveryWork is added to each delivery for loading its instance.
	deliveryWork = 1000
	// nominalSpeed stands in for Meta.delivery_speed until a leader has logged one. It is half of the meter's nominal speed.
	nominalSpeed = 50_000
	// maxSlowdown is how much longer than its estimate a backlog is believed to take. A small backlog
	// that is old is the result of an outage, and no reason to refuse anything.
	maxSlowdown = 20
	// An estimate counts at most maxCounted subscriptions, and serves for the name's later fan-outs for estimateLife.
	maxCounted, estimateLife = 64 << 10, 1000 * millisecond
)

// microseconds returns the log's time as a Unix time in microseconds.
func (s *state) microseconds() int64 { return s.meta.Now * millisecond }

// timeFor returns how long some work of delivering takes, with the share of the machine that deliveries have lately had.
func (sf *signalFanouts) timeFor(work int64) int64 {
	return work * millisecond / cmp.Or(sf.meta.DeliverySpeed, nominalSpeed)
}

// estimate sets the cost of a fan-out that did not finish as it began. It is the newest of its name.
func (sf *signalFanouts) estimate(f *fanout) {
	queue := sf.open().ofName(f.Name)
	if len(queue) > 1 {
		if before := queue[len(queue)-2]; sf.microseconds()-before.EstimatedAt < estimateLife {
			sf.open().setCost(f, before.Cost, before.EstimatedAt)
			return
		}
	}
	left := int64(0)
	sf.rows.Scan(f.Cursor, rows.In(tableSignalSubscription).Text(f.Name).End(), func(_, _ []byte) bool {
		left++
		return left < maxCounted && !sf.meter.Exhausted()
	})
	// The oldest has made the most deliveries, and f may have made none.
	each := max(deliveryWork, queue[0].Work/max(1, queue[0].Deliveries))
	sf.open().setCost(f, f.Work+left*each, sf.microseconds())
}

// delaySince returns how long a fan-out has waited, as far as the backlog can explain that.
func (sf *signalFanouts) delaySince(at int64) int64 {
	return min(sf.microseconds()-at, maxSlowdown*sf.timeFor(sf.open().cost))
}

// roundTime returns how long the name that is next has waited for its turn.
func (sf *signalFanouts) roundTime() int64 {
	if !sf.open().delivering() {
		return 0
	}
	return sf.delaySince(sf.open().next().TurnAt)
}

// waitFor returns how long a name's fan-outs on this shard are expected to take. While it has its turns,
// each other name gets as much, or what it needs. If they have waited longer than that, the estimates were too low.
func (sf *signalFanouts) waitFor(name string) int64 {
	open := sf.open()
	queue := open.ofName(name)
	if len(queue) == 0 {
		return 0
	}
	own := sf.timeFor(int64(len(queue)) * queue[len(queue)-1].Cost)
	others := min(max(0, sf.timeFor(open.cost)-own), int64(len(open.byName)-1)*own)
	delay := max(sf.delaySince(queue[0].BegunAt), sf.roundTime())
	return own + min(max(others, delay), maxReportedDelay)
}

// backlogOf returns what the receipt for a signal is to say about its name, or nil if that is negligible.
func (sf *signalFanouts) backlogOf(name string) *record.SignalBacklog {
	queue := sf.open().ofName(name)
	if len(queue) == 0 {
		return nil
	}
	cost := sf.timeFor(queue[len(queue)-1].Cost)
	wait := sf.waitFor(name)
	if cost < negligibleCost && wait < maxSignalWait/2 {
		return nil
	}
	return &record.SignalBacklog{Wait: wait, Cost: cost, Pace: wait / int64(len(queue))}
}

// refusal returns why a signal cannot be delivered in time to the shards in its directory, or a Result without a code.
func (sd *signalDirectory) refusal(name string, directory []*record.InterestUpdate) Result {
	now := sd.microseconds()
	wait := sd.fanouts.waitFor(name)
	for _, row := range directory {
		wait = max(wait, row.BusyUntil-now)
	}
	if wait > maxSignalWait {
		return refuseSignal("earlier signals named %q need about %d ms more to be delivered", name, wait/millisecond)
	}
	if len(directory) > 0 && (now < sd.meta.SignalsRefusedUntil || sd.fanouts.roundTime() > maxSharedWait) {
		return refuseSignal("the deliveries of earlier signals are too far behind")
	}
	return Result{}
}

// charge adds an accepted signal to the backlogs of its directory, and reports whether it had any cost.
func (sd *signalDirectory) charge(directory []*record.InterestUpdate) (charged bool) {
	for _, row := range directory {
		if row.BusyUntil <= sd.microseconds() {
			row.Pace = 0
		}
		if cost := max(row.Cost, row.Pace); cost > 0 {
			row.BusyUntil = max(row.BusyUntil, sd.microseconds()) + cost
			sd.saveRow(row)
			charged = true
		}
	}
	return charged
}

// noteBacklog takes what the receipt for a signal's envelope says about the way to a shard, and about that shard.
func (sd *signalDirectory) noteBacklog(b *record.Broadcast, slot uint32, receipt *record.Receipt) {
	now := sd.microseconds()
	wait := receipt.GetBacklog().GetWait()
	// An envelope that was late while few others were under way was held up by an outage.
	if delay := now - b.At*millisecond; receipt.GetCrowded() && delay > maxSignalWait/2 {
		wait += min(delay, maxReportedDelay)
		if delay > maxSharedWait {
			sd.meta.SignalsRefusedUntil = now + sharedRefusal
		}
	}
	if wait == 0 {
		return
	}
	for _, row := range sd.overlapping(&record.InterestUpdate{Name: b.Name, FirstSlot: slot, LastSlot: slot}) {
		row.BusyUntil = max(row.BusyUntil, now+wait)
		row.Pace = receipt.GetBacklog().GetPace()
		row.Cost = max(row.Cost, unlessNegligible(receipt.GetBacklog().GetCost()))
		sd.saveRow(row)
	}
}

// noteCost takes what a finished fan-out has cost.
func (sd *signalDirectory) noteCost(b *record.Broadcast, r *record.FanoutResult) {
	if r.Cost == 0 && !b.Charged {
		return
	}
	for _, row := range sd.overlapping(&record.InterestUpdate{Name: b.Name, FirstSlot: r.FirstSlot, LastSlot: r.LastSlot}) {
		row.Cost = r.Cost
		sd.saveRow(row)
	}
}

func (sd *signalDirectory) saveRow(row *record.InterestUpdate) {
	sd.rows.Put(directoryKey(row.Name, row.LastSlot), sd.encode(row))
}

func unlessNegligible(cost int64) int64 {
	if cost < negligibleCost {
		return 0
	}
	return cost
}
