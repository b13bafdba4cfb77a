package signals

import (
	"cmp"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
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
//     to deliveries. Its ack reports that, and how long the name's fan-outs will take there.
//     Its FanoutResult reports what the cost really was.
//  2. The name's shard writes both into the directory. It adds the cost for each signal that it
//     accepts, so a burst is limited before any ack for it has come. While the shard is busy, it adds
//     the pace instead, which includes the turns of other names.
//  3. The time runs out by itself. So a shard that is down gets nothing refused for long, and a
//     split has no counts to repair.
//  4. A row that has no cost and has not been used lately says nothing. Its signals are charged a guess
//     from the number of subscribers (waits.go). Once the guesses reach maxSignalWait, further signals
//     are put off until an ack has come. They are not refused, since most names turn out to be cheap.
//  5. Signals that have had to queue at a call tree count too, by how long they have waited there.
//  6. A signal's variables are copied into every subscriber's journal. That is charged from the same number.
//
// Names take turns on each shard, so a name that is not flooded is neither delayed much nor refused.
// But a flood can use each name only once. So the name's shard refuses all signals that have
// subscribers while its own fan-outs, or its envelopes, are maxSharedWait behind. And a wide signal is slowed by
// each other wide one, so it is refused while the turns of those on the name's shard would keep it past maxDeliveryTime.
//
// Everything here is decided from rows and the log's time, after the request id has been looked up.
// Durations are in microseconds, and so are costs, except that a fan-out's own row has its cost in the meter's units.
const (
	Millisecond = 1000
	// maxSignalWait leaves most of the 5 s to the signal's own deliveries, and to errors of the estimate.
	maxSignalWait, maxSharedWait = 1000 * Millisecond, 2000 * Millisecond
	// maxDeliveryTime leaves a second for the signal's way. At most maxRivals other names are counted towards it.
	maxDeliveryTime, maxRivals = 4000 * Millisecond, 64
	// maxReportedDelay keeps one late ack from getting a name refused for long.
	maxReportedDelay = 3000 * Millisecond
	// sharedRefusal is how long all signals are refused after an envelope was maxSharedWait late.
	sharedRefusal = 250 * Millisecond
	// A cost below negligibleCost is not worth the writes to the directory.
	negligibleCost = Millisecond

	// guessedDelivery is the guess for each subscriber, of which there may be RecountAfter more than reported.
	guessedDelivery = Millisecond
	// A signal is put off for at most maxAckWait, so a shard that is down holds up no other for long.
	// A name that has had no signal for cheapFor may have got costly subscribers meanwhile.
	maxAckWait, cheapFor = 500 * Millisecond, 4000 * Millisecond
	// copiedBytesPerMicrosecond is how fast a shard journals variables, on a core that it shares with two followers.
	copiedBytesPerMicrosecond = 32
	// A client's signal with more than smallVariables is too large if copying them alone takes over maxCopyTime.
	smallVariables, maxCopyTime = 1 << 10, 3000 * Millisecond
	// So is any with more than maxSubscribers on a shard. At most a quarter of those have left since they were counted, and the rest take a whole core over 5 s.
	maxSubscribers = 700_000

	// deliveryWork is added to each delivery for loading its instance.
	deliveryWork = 1000
	// NominalSpeed stands in for Meta.delivery_speed until a leader has logged one. It is half of the meter's nominal speed.
	NominalSpeed = 50_000
	// maxSlowdown is how much longer than its estimate a load is believed to take. A small load
	// that is old is the result of an outage, and no reason to refuse anything.
	maxSlowdown = 20
	// longestTurn is likewise the most that an input in a call tree's queue is believed to take.
	longestTurn = 100 * Millisecond
	// An estimate counts at most maxCounted subscriptions, and serves for the name's later fan-outs for estimateLife.
	maxCounted, estimateLife = 64 << 10, 1000 * Millisecond
)

// timeFor returns how long some work of delivering takes, with the share of the machine that deliveries have lately had.
func (sf *Fanouts) timeFor(work int64) int64 {
	return work * Millisecond / cmp.Or(sf.Meta.DeliverySpeed, NominalSpeed)
}

// estimate sets the cost of a fan-out that did not finish as it began. It is the newest of its name.
func (sf *Fanouts) estimate(f *fanout) {
	queue := sf.open().ofName(f.Name)
	if len(queue) > 1 {
		if before := queue[len(queue)-2]; sf.Microseconds()-before.EstimatedAt < estimateLife {
			sf.open().setCost(f, before.Cost, before.EstimatedAt)
			return
		}
	}
	var left, counted int64
	var previous uint64
	sf.Rows.Scan(f.Cursor, rows.In(rows.TableSignalSubscription).Text(f.Name).End(), func(key, _ []byte) bool {
		if instance, _ := rows.InstanceAndWait(key); instance != previous {
			previous = instance
			left++
		}
		counted++
		return counted < maxCounted && !sf.Meter.Exhausted()
	})
	// The oldest has made the most deliveries, and f may have made none.
	each := max(deliveryWork, queue[0].Work/max(1, queue[0].Deliveries))
	sf.open().setCost(f, f.Work+left*each, sf.Microseconds())
}

// delaySince returns how long a fan-out has waited, as far as the load can explain that.
func (sf *Fanouts) delaySince(at int64) int64 {
	return min(sf.Microseconds()-at, maxSlowdown*sf.timeFor(sf.open().cost))
}

// roundTime returns how long the name that is next has waited for its turn.
func (sf *Fanouts) roundTime() int64 {
	if !sf.open().delivering() {
		return 0
	}
	return sf.delaySince(sf.open().next().TurnAt)
}

// waitFor returns how long a name's fan-outs on this shard are expected to take. While it has its turns,
// each other name gets as much, or what it needs. If they have waited longer than that, the estimates were too low.
func (sf *Fanouts) waitFor(name string) int64 {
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

// loadOf returns what the ack for a signal is to say about its name, or nil if that is negligible.
func (sf *Fanouts) loadOf(name string) *record.SignalLoad {
	queue := sf.open().ofName(name)
	var cost, pace int64
	wait := sf.waitFor(name)
	if len(queue) > 0 {
		cost = sf.timeFor(queue[len(queue)-1].Cost)
		pace = wait / int64(len(queue))
	}
	wait = max(wait, sf.Waits.interest(name).GetQueuedUntil()-sf.Microseconds())
	if cost < negligibleCost && wait < maxSignalWait/2 {
		return nil
	}
	return &record.SignalLoad{Wait: wait, Cost: cost, Pace: pace}
}

// noteQueueing is told of a signal whose turn has come in a call tree's queue. The next is expected to wait as long.
// Only a turn counts, so a call tree that waits for a shard that is down gets no signal refused meanwhile.
func (sf *Fanouts) noteQueueing(in *record.SignalInput, behind int) {
	if api.IsThrownSignalID(in.Signal.RequestId) {
		return // The queue may be waiting for its own throws to be accepted.
	}
	waited := min((sf.Meta.Now-in.At)*Millisecond, int64(behind)*longestTurn)
	until := sf.Microseconds() + min(waited, maxReportedDelay)
	if interest := sf.Waits.interest(in.Signal.Name); interest != nil && waited > maxSignalWait/2 && until > interest.QueuedUntil {
		interest.QueuedUntil = until
		sf.Waits.saveInterest(in.Signal.Name, interest)
	}
}

// copyTime returns how long a shard needs to copy a signal's variables to some subscribers.
func copyTime(subscribers int64, variables []byte) int64 {
	return subscribers * int64(len(variables)) / copiedBytesPerMicrosecond
}

// deliveryTime returns how long some deliveries take by their fixed cost, without the steps that may be postponed.
func (sf *Fanouts) deliveryTime(subscribers int64, variables []byte) int64 {
	return sf.timeFor(subscribers*deliveryWork) + copyTime(subscribers, variables)
}

// rivalsOf returns how long the turns of other names would take on this shard, while a new fan-out has turns of some length in all.
func (sf *Fanouts) rivalsOf(name string, own int64) (wait int64) {
	turn := sf.open().turns.Front()
	for n := 0; turn != nil && n < maxRivals; n++ {
		if f := turn.Value.(*fanoutQueue).fanouts[0]; f.Name != name {
			left := max(0, f.Cost-f.Work) / max(deliveryWork, f.Work/max(1, f.Deliveries))
			wait += min(own, sf.deliveryTime(left, f.Variables))
		}
		turn = turn.Next()
	}
	return wait
}

// refusal returns why a signal cannot be delivered in time to the shards in its directory. If that is not known
// yet, the Result is provisional. It is empty if the signal is accepted.
func (sd *Directory) refusal(op *record.BroadcastRequest, directory []*record.InterestUpdate) state.Result {
	name := op.Name
	if len(op.Variables) > smallSignal && sd.Retained.isFlooded(name) {
		return refuseSignal("the large signals named %q of the last hour take all the room that one name has", name)
	}
	now := sd.Microseconds()
	wait := sd.Fanouts.waitFor(name)
	awaitsAck := false
	var own int64
	for _, row := range directory {
		// A thrower cannot be told, and its signal would stay in the outbox for good.
		if op.Thrower == 0 && len(op.Variables) > smallVariables && copyTime(row.Subscribers, op.Variables) > maxCopyTime {
			return state.Refuse(api.Code_TOO_LARGE, "signal %q has about %d subscribers on one shard, and its %d bytes of variables cannot be copied to them in time: send at most %d bytes, such as a reference to the data",
				name, row.Subscribers, len(op.Variables), max(smallVariables, maxCopyTime*copiedBytesPerMicrosecond/row.Subscribers))
		}
		if op.Thrower == 0 && row.Subscribers > maxSubscribers {
			return state.Refuse(api.Code_TOO_LARGE, "signal %q has about %d subscribers on one shard, which cannot be reached within 5 s: add nodes, so that no shard has over %d",
				name, row.Subscribers, maxSubscribers)
		}
		wait = max(wait, row.BusyUntil-now)
		own = max(own, sd.Fanouts.deliveryTime(row.Subscribers, op.Variables))
		awaitsAck = awaitsAck || now < row.CheapFrom && row.Guessed >= maxSignalWait
	}
	if wait > maxSignalWait {
		return refuseSignal("earlier signals named %q need about %d ms more to be delivered", name, wait/Millisecond)
	}
	// Instances are spread evenly, so this shard's own fan-outs stand for those of the others.
	if rivals := sd.Fanouts.rivalsOf(name, own); rivals > maxSignalWait && wait+own+rivals > maxDeliveryTime {
		return refuseSignal("signal %q has too many subscribers to reach them in time beside the deliveries that other signals still owe", name)
	}
	if len(directory) > 0 && (now < sd.Meta.SignalsRefusedUntil || sd.Fanouts.roundTime() > maxSharedWait) {
		return refuseSignal("the deliveries of earlier signals are too far behind")
	}
	return state.Result{Provisional: awaitsAck}
}

// charge adds an accepted signal to the loads of its directory.
func (sd *Directory) charge(b *record.Broadcast, directory []*record.InterestUpdate) {
	now := sd.Microseconds()
	for _, row := range directory {
		if row.BusyUntil <= now {
			row.Pace = 0
		}
		changed := row.Cost == 0 && sd.guess(b, row)
		if cost := max(row.Cost, row.Pace) + unlessNegligible(copyTime(row.Subscribers, b.Variables)); cost > 0 {
			row.BusyUntil = max(row.BusyUntil, now) + cost
			b.Charged = true
			changed = true
		}
		if changed {
			sd.saveRow(row)
		}
	}
}

// guess accounts for a signal in a row that has no cost, and reports whether it has changed the row.
func (sd *Directory) guess(b *record.Broadcast, row *record.InterestUpdate) (changed bool) {
	now := sd.Microseconds()
	if now > row.CheapUntil {
		row.CheapFrom = now + maxAckWait
		row.Guessed = 0
	}
	if now < row.CheapFrom {
		row.Guessed += (row.Subscribers + RecountAfter) * guessedDelivery
		b.Awaited = b.Awaited || row.Guessed >= maxSignalWait
	} else if row.CheapUntil-now > cheapFor/2 {
		return false
	}
	row.CheapUntil = now + cheapFor
	return true
}

// noteLoad takes what the ack for a signal's envelope says about the way to a shard, and about that shard.
func (sd *Directory) noteLoad(b *record.Broadcast, slot uint32, ack *record.Ack) {
	now := sd.Microseconds()
	wait := ack.GetLoad().GetWait()
	// An envelope that was late while few others were under way was held up by an outage.
	if delay := now - b.At*Millisecond; ack.GetCrowded() && delay > maxSignalWait/2 {
		wait += min(delay, maxReportedDelay)
		if delay > maxSharedWait {
			sd.Meta.SignalsRefusedUntil = now + sharedRefusal
		}
	}
	answered := b.Awaited && !ack.GetUnsent()
	if wait == 0 && !answered {
		return
	}
	for _, row := range sd.Overlapping(&record.InterestUpdate{Name: b.Name, FirstSlot: slot, LastSlot: slot}) {
		if answered {
			row.CheapFrom = 0
		}
		row.BusyUntil = max(row.BusyUntil, now+wait)
		row.Pace = ack.GetLoad().GetPace()
		row.Cost = max(row.Cost, unlessNegligible(ack.GetLoad().GetCost()))
		sd.saveRow(row)
	}
}

// noteCost takes what a finished fan-out has cost.
func (sd *Directory) noteCost(b *record.Broadcast, r *record.FanoutResult) {
	if r.Cost == 0 && !b.Charged && !b.Awaited {
		return
	}
	for _, row := range sd.Overlapping(&record.InterestUpdate{Name: b.Name, FirstSlot: r.FirstSlot, LastSlot: r.LastSlot}) {
		row.Cost = r.Cost
		row.CheapFrom = 0
		sd.saveRow(row)
	}
}

func (sd *Directory) saveRow(row *record.InterestUpdate) {
	sd.Rows.Put(directoryKey(row.Name, row.LastSlot), sd.Encode(row))
}

func unlessNegligible(cost int64) int64 {
	if cost < negligibleCost {
		return 0
	}
	return cost
}

// refuseSignal is the refusal of a signal for overload, after its request id has been looked for.
func refuseSignal(format string, args ...any) state.Result {
	refusal := api.NoEarlierAttempt(api.NoRoomForWrite(api.Reason_SIGNALS_BEHIND, format, args...))
	return state.Result{Code: refusal.Code, Reason: refusal.Reason, Detail: refusal.Detail}
}
