package messages

import (
	"cmp"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// An instance can come back to one correlation buffer again and again: in a loop, from one wait to the next, after
// something else has closed its wait, or because an operator moves it. The instances of one call hierarchy count as one
// here, since a loop can call a new child for each message.
//
// The problem: a message that is in line behind others, or is held up between two shards, grows old
// although its taker keeps coming back for it. Nobody can tell at its publication whether it will be
// reached in time. Holding its acknowledgement is no remedy, because a job between two waits may take
// days, and that job's own worker may be the sender.
//
// The rule: when an instance leaves a wait, each message to which that wait had a
// claim begins its time to live again, for that instance alone. So a message in line expires only if
// the instance stays away for the whole of its time to live. That is measured between two events of the
// instance, so the lag between the shards does not count. Nor does the time for which senders are refused.
//
// The steps:
//
//  1. The closing of a wait says when it closed. That includes a wait which took a message from its instance's inbox
//     as it opened.
//  2. The interval in which the wait was open is added to those of its instance, and to those of the consumer.
//     This changes no message, so it costs the same behind any number of them.
//  3. A message's expiry is worked out from the intervals when it is needed. Those of an instance decide what it may
//     take. Those of the consumer decide how long the message is in line for any instance, which
//     is what the cursor, the status and the sweep go by.
//  4. The consumer's intervals alone would let a stream of instances, which each wait once, pass an extension from one
//     to the next. So it also keeps their reaches: an instance extends only what was alive at its first interval.
//  5. A correlation buffer refuses publications that a loop would not reach in time. The loop may be
//     waiting for the sender, so each refusal counts as an interval until it may be retried. The sender may back off
//     for longer, so for a loop that interval goes on until the loop has had its next turn, or until a message that can
//     be the retry is accepted.
const MaxIntervals = 16

// noteDeparture extends the messages that are in line, if an update says that a wait has closed and
// another may follow. Updates may be repeated, and may come in any order.
func (mb *CorrelationBuffers) noteDeparture(b *buffer, consumer *record.Consumer, update *record.SubscriptionUpdate, answersAttempt bool) {
	if update.LeftAt == 0 {
		return
	}
	tookLast := answersAttempt && update.Took != 0 && update.TookThrough == b.Last
	lineIsEmpty := consumer.Cursor == b.Last || tookLast && consumer.AttemptTo == nil && !consumer.LeftBehind
	if lineIsEmpty && consumer.SkippedThrough == 0 {
		dropIntervals(consumer)
		return
	}
	t := update.Subscription
	if known := mb.findSubscription(b, consumer, t); known != nil {
		t = known // Only that has the leeway.
	}
	if earlier := mb.storedIntervals(b, consumer, t).GetIntervals(); len(earlier) > 0 && lastDeparture(earlier) != update.LeftAt {
		consumer.ReturnedAt = max(consumer.ReturnedAt, lastDeparture(earlier), update.LeftAt)
	}
	if update.LeftAt > consumer.RefusedAt {
		consumer.RefusedAt = 0
	}
	if answersAttempt && update.Took != 0 {
		notePace(consumer, update.LeftAt, 1+len(update.TookFollowing))
	}
	mb.addIntervals(b, consumer, t, []*record.SubscriptionInterval{{Since: cmp.Or(t.Away.GetUntil(), claimedSince(t)), Until: update.LeftAt, Lag: update.Lag}}, t.CausedBy)
}

func dropIntervals(consumer *record.Consumer) {
	consumer.Intervals = nil
	consumer.Refusals = nil
	consumer.Reaches = nil
	consumer.ReturnedAt = 0
	consumer.TookAt = 0
	consumer.Turn = 0
	consumer.RefusedAt = 0
}

// addIntervals records some intervals of a subscription's instance, and the messages that have led to them.
func (mb *CorrelationBuffers) addIntervals(b *buffer, consumer *record.Consumer, t *record.Subscription, added []*record.SubscriptionInterval, causedBy []uint64) {
	own := mb.addInstanceIntervals(b, intervalsKey(b, consumer, t), added, causedBy)
	for _, interval := range added {
		consumer.Intervals = withInterval(consumer.Intervals, interval.Since, interval.Until, 0)
	}
	consumer.Reaches = withReach(consumer.Reaches, own[0].Since, lastDeparture(own), mb.Meta.Now-b.longestLife())
	mb.extendSkipped(b, consumer, t, lastDeparture(own))
}

// extendSkipped moves the cursor back to the skipped messages and extends them, if a wait had a claim to one. leftAt is
// the last departure of its instance, whose later intervals may have arrived first, when nothing yet joined them to the
// message.
func (mb *CorrelationBuffers) extendSkipped(b *buffer, consumer *record.Consumer, t *record.Subscription, leftAt int64) {
	last := mb.lastTaken(b, consumer, t)
	if last >= consumer.SkippedThrough {
		return
	}
	c := mb.claimOf(b, consumer, t)
	cursor, skips := rewound(consumer, c.earliestExpiry(b))
	oldest, _ := mb.Walk(b, max(cursor, last), c, c.wants, func(uint64, int64) {})
	if oldest == nil || oldest.Position > consumer.SkippedThrough {
		return
	}
	consumer.SkippedExtendedAt = max(consumer.SkippedExtendedAt, leftAt)
	consumer.Cursor = cursor
	consumer.Skips = skips
	consumer.SearchFrom = nil
}

// noteRefusal keeps the lines of a correlation buffer alive until a refused sender may try again, because their
// instances may be waiting for it.
func (mb *CorrelationBuffers) noteRefusal(b *buffer) {
	if !slices.ContainsFunc(b.Consumers, func(consumer *record.Consumer) bool { return len(consumer.Intervals) > 0 }) {
		return
	}
	until := mb.Meta.Now + api.RetryAfter.Milliseconds()
	for _, consumer := range b.Consumers {
		if len(consumer.Intervals) > 0 {
			addRefusal(consumer, mb.Meta.Now, until)
		}
		if consumer.ReturnedAt != 0 {
			consumer.RefusedAt = mb.Meta.Now
		}
	}
	mb.Save(b)
}

func addRefusal(consumer *record.Consumer, since, until int64) {
	consumer.Intervals = withInterval(consumer.Intervals, since, until, 0)
	consumer.Refusals = withInterval(consumer.Refusals, since, until, 0)
}

// prolongRefusals brings the intervals of refusals that have not been retried up to the present. No request is retried
// after the dedup window.
func (mb *CorrelationBuffers) prolongRefusals(b *buffer, now int64) {
	for _, consumer := range b.Consumers {
		if since := consumer.RefusedAt; since != 0 {
			addRefusal(consumer, since, min(now, since+mb.Meta.Settings.DedupWindow))
		}
	}
}

// noteAcceptance ends the refusals of which a new message can be the retry. Otherwise a loop that stays away for
// its own reasons would keep all that is published meanwhile.
func (mb *CorrelationBuffers) noteAcceptance(b *buffer) {
	for _, consumer := range b.Consumers {
		if consumer.RefusedAt+api.RetryAfter.Milliseconds() <= mb.Meta.Now {
			consumer.RefusedAt = 0
		}
	}
}

func intervalsKey(b *buffer, consumer *record.Consumer, t *record.Subscription) rows.Key {
	return b.key.Under(rows.TableIntervals).Text(consumer.ProcessId).Key(cmp.Or(t.TopInstance, t.Instance))
}

// storedIntervals returns the intervals of a subscription's instance that can still extend a message, or nil.
func (mb *CorrelationBuffers) storedIntervals(b *buffer, consumer *record.Consumer, t *record.Subscription) *record.InstanceIntervals {
	if len(consumer.Intervals) == 0 {
		return nil // The line has been empty since the last departure.
	}
	return rows.Load[record.InstanceIntervals](mb.Rows, intervalsKey(b, consumer, t))
}

// instanceIntervals adds to storedIntervals the times of refusal since the first of them.
func (mb *CorrelationBuffers) instanceIntervals(b *buffer, consumer *record.Consumer, t *record.Subscription) (intervals []*record.SubscriptionInterval, causedBy []uint64) {
	row := mb.storedIntervals(b, consumer, t)
	intervals = row.GetIntervals()
	for _, refusal := range consumer.Refusals {
		if len(intervals) > 0 && refusal.Until > intervals[0].Since {
			intervals = joined(intervals, max(refusal.Since, intervals[0].Since), refusal.Until, 0)
		}
	}
	return intervals, row.GetCausedBy()
}

// addInstanceIntervals adds some intervals to an instance's row, and returns all the intervals in it.
func (mb *CorrelationBuffers) addInstanceIntervals(b *buffer, key rows.Key, added []*record.SubscriptionInterval, causedBy []uint64) []*record.SubscriptionInterval {
	keptUntil := lastDeparture(added) + b.longestLife() + mb.Meta.Settings.DedupWindow
	row := rows.Load[record.InstanceIntervals](mb.Rows, key)
	if row == nil {
		row = new(record.InstanceIntervals)
		mb.Sweeps.At(keptUntil, state.SweepIntervals, key)
	}
	for _, interval := range added {
		row.Intervals = withInterval(row.Intervals, interval.Since, interval.Until, interval.Lag)
	}
	row.CausedBy = state.CausalHistory{Messages: row.CausedBy}.Join(state.CausalHistory{Messages: causedBy}).Messages
	row.KeptUntil = max(row.KeptUntil, keptUntil)
	mb.Rows.Put(key, mb.Encode(row))
	return row.Intervals
}

func (b *buffer) longestLife() int64 { return max(b.LongestLife, b.Newest.GetTimeToLive()) }

// ForgetIntervals deletes an instance's intervals, unless later ones have been added since this sweep was scheduled, or
// a suspended instance may yet need them.
func (mb *CorrelationBuffers) ForgetIntervals(key rows.Key) {
	switch intervals := rows.Load[record.InstanceIntervals](mb.Rows, key); {
	case intervals.GetKeptUntil() > mb.Meta.Passed:
		mb.Sweeps.At(intervals.KeptUntil, state.SweepIntervals, key)
	case mb.hasPinBefore(key, lastDeparture(intervals.GetIntervals())):
		mb.Sweeps.At(mb.Meta.Now+mb.IdLife(), state.SweepIntervals, key)
	default:
		mb.Rows.Delete(key)
	}
}

// lastDeparture returns when the last of some intervals ended, or zero if there is none.
func lastDeparture(intervals []*record.SubscriptionInterval) (last int64) {
	for _, interval := range intervals {
		last = max(last, interval.Until)
	}
	return last
}

// An interval can end long after its cause, as at a resumption. For a wait that counts from before that end, it ends
// with that cause, as it would have without the delay. For any later wait it does not, since a loop could go on only
// from the real end.
//
// leastLag leaves out the delays of ordinary work, which the clocks of two shards cannot tell apart.
const leastLag = 50

func causalOfEnd(interval *record.SubscriptionInterval) int64 {
	return max(min(interval.Since, interval.Until), interval.Until-interval.Lag)
}

// intervalsAsOf returns an instance's intervals as they count for one of its waits. It changes them in place.
// A wait that a migration has opened again owes its whole claim to them.
func intervalsAsOf(t *record.Subscription, intervals []*record.SubscriptionInterval) []*record.SubscriptionInterval {
	for _, interval := range intervals {
		if t.Lateness >= leastLag && t.Seniority == 0 && interval.Until > cmp.Or(t.Away.GetUntil(), claimedSince(t)) {
			interval.Until = causalOfEnd(interval)
		}
	}
	return intervals
}

// joined adds an interval to a list, and joins it with those that it touches without their lags.
func joined(intervals []*record.SubscriptionInterval, since, until, lag int64) []*record.SubscriptionInterval {
	caused := causalOfEnd(&record.SubscriptionInterval{Since: since, Until: until, Lag: lag})
	intervals = slices.DeleteFunc(intervals, func(other *record.SubscriptionInterval) bool {
		touches := other.Since <= caused && since <= causalOfEnd(other)
		if touches {
			since = min(since, other.Since)
			until = max(until, other.Until)
			caused = max(caused, causalOfEnd(other))
		}
		return touches
	})
	return inserted(intervals, &record.SubscriptionInterval{Since: since, Until: until, Lag: until - caused})
}

func inserted(intervals []*record.SubscriptionInterval, added *record.SubscriptionInterval) []*record.SubscriptionInterval {
	at, _ := slices.BinarySearchFunc(intervals, added.Since, func(interval *record.SubscriptionInterval, since int64) int {
		return cmp.Compare(interval.Since, since)
	})
	return slices.Insert(intervals, at, added)
}

// withInterval is like joined, for a list that is stored and so must stay short.
func withInterval(intervals []*record.SubscriptionInterval, since, until, lag int64) []*record.SubscriptionInterval {
	intervals = joined(intervals, since, until, lag)
	if len(intervals) <= MaxIntervals {
		return intervals
	}
	return mergedWithPrevious(intervals, leastTellingAbsence(intervals))
}

func mergedWithPrevious(intervals []*record.SubscriptionInterval, n int) []*record.SubscriptionInterval {
	intervals[n-1].Until = max(intervals[n-1].Until, intervals[n].Until)
	intervals[n-1].Lag = intervals[n-1].Until - causalOfEnd(intervals[n])
	return slices.Delete(intervals, n, n+1)
}

// withReach adds an instance's reach to a consumer's list. To keep that short, it merges two reaches that ended before
// the time spent, and so extend nothing any more, or else the two that together are shortest.
func withReach(reaches []*record.SubscriptionInterval, since, until, spent int64) []*record.SubscriptionInterval {
	if slices.ContainsFunc(reaches, func(other *record.SubscriptionInterval) bool { return other.Since <= since && until <= other.Until }) {
		return reaches
	}
	reaches = slices.DeleteFunc(reaches, func(other *record.SubscriptionInterval) bool { return since <= other.Since && other.Until <= until })
	reaches = inserted(reaches, &record.SubscriptionInterval{Since: since, Until: until})
	if len(reaches) <= MaxIntervals {
		return reaches
	}
	chosen := 1
	for n := 2; n < len(reaches) && reaches[1].Until >= spent; n++ {
		if reaches[n].Until-reaches[n-1].Since < reaches[chosen].Until-reaches[chosen-1].Since {
			chosen = n
		}
	}
	return mergedWithPrevious(reaches, chosen)
}

// leastTellingAbsence returns the interval before which an absence is best forgotten. That is the oldest absence
// which is no longer than a later one, because a message that it lets expire does not outlast the later one either.
// If each is shorter than the one before, it is the last but one, and a message may live longer than it should.
func leastTellingAbsence(intervals []*record.SubscriptionInterval) int {
	chosen := len(intervals) - 2
	longest := int64(0)
	for n := len(intervals) - 1; n > 0; n-- {
		absence := intervals[n].Since - intervals[n-1].Until
		if absence <= longest {
			chosen = n
		}
		longest = max(longest, absence)
	}
	return chosen
}

// expiryThrough returns what some intervals make of an expiry.
func expiryThrough(intervals []*record.SubscriptionInterval, expiresAt, timeToLive int64) int64 {
	for _, interval := range intervals {
		if interval.Since <= expiresAt {
			expiresAt = max(expiresAt, interval.Until+timeToLive)
		}
	}
	return expiresAt
}

// earliestReaching is the inverse of expiryThrough. It returns the earliest expiry that some intervals extend up to a
// moment.
func earliestReaching(intervals []*record.SubscriptionInterval, moment, timeToLive int64) int64 {
	for _, interval := range slices.Backward(intervals) {
		if interval.Until+timeToLive >= moment {
			moment = min(moment, interval.Since)
		}
	}
	return moment
}

// extendedAt returns a time after which no departure has extended a message. It is zero if none has.
func extendedAt(consumer *record.Consumer, buffered *record.BufferedMessage) (at int64) {
	for _, reach := range consumer.Reaches {
		if reach.Since <= buffered.ExpiresAt {
			at = reach.Until
		}
	}
	if buffered.Position <= consumer.SkippedThrough {
		return min(at, consumer.SkippedExtendedAt)
	}
	return at
}

// extendedExpiry returns when a message expires for the last instance of a consumer's process.
func extendedExpiry(consumer *record.Consumer, buffered *record.BufferedMessage) int64 {
	at := extendedAt(consumer, buffered)
	if at == 0 {
		return buffered.ExpiresAt
	}
	latest := expiryThrough(consumer.Refusals, max(buffered.ExpiresAt, at+buffered.TimeToLive), buffered.TimeToLive)
	return min(latest, expiryThrough(consumer.Intervals, buffered.ExpiresAt, buffered.TimeToLive))
}

// expiryOf returns when a message expires for the last of the processes that have not taken it. ifSkipped includes those whose
// cursors have passed it: a wait whose subscription is late moves the cursor back, and may claim it by an extension.
func (mb *CorrelationBuffers) expiryOf(b *buffer, msg *record.Message, ifSkipped bool) int64 {
	expiry := msg.ExpiresAt
	for _, consumer := range b.Consumers {
		if len(consumer.Intervals) > 0 && (ifSkipped || msg.Position > consumer.Cursor) && !takenBy(msg, consumer.ProcessId) {
			expiry = max(expiry, extendedExpiry(consumer, mb.bufferedAfter(b, msg.Position-1)))
		}
	}
	return expiry
}

// hasLoop reports whether an instance has come back for the messages that are in line.
func (b *buffer) hasLoop() bool {
	return slices.ContainsFunc(b.Consumers, func(consumer *record.Consumer) bool { return consumer.ReturnedAt != 0 })
}

// Keeping a loop's senders to its pace.
//
// The problem: the messages in line for a loop do not expire, so a sender that is faster than the loop could
// lengthen the line without end. But the sender may be the worker for whose job the loop is waiting,
// and nothing tells it from any other. If that were refused for good, the loop would never come back.
//
// The rule: a publication is refused if the loop, at its pace, would not reach it within its time to live. The line
// may be twice as long for each half of that time for which the loop has been away. So it is bounded for any loop
// that keeps coming back within that time.
//
// Nothing is refused for a loop that stays away for longer, now or as a rule. Either it is waiting for the
// sender, or its line is meant to expire, which refusals would prevent.
const (
	// LeastLine is a line that is never too long. The pace of so few turns says little.
	LeastLine = 16
	// maxLineSearch bounds the search for that many messages which have not expired.
	maxLineSearch = 512
	// A turn makes up one part in turnsAveraged of the pace.
	turnsAveraged = 8

	microsecondsPerMillisecond = 1000
)

// notePace is told that a process has taken some messages, and that more are in line.
func notePace(consumer *record.Consumer, leftAt int64, taken int) {
	if consumer.TookAt != 0 {
		turn := max(0, leftAt-consumer.TookAt) * microsecondsPerMillisecond / int64(taken)
		average := cmp.Or(consumer.Turn, turn)
		consumer.Turn = average + (turn-average)/turnsAveraged
	}
	consumer.TookAt = max(consumer.TookAt, leftAt)
}

// acknowledgedInLine counts the messages that a consumer has yet to be offered, apart from those whose senders are still waiting for it.
func (b *buffer) acknowledgedInLine(consumer *record.Consumer) int64 {
	last := b.Last
	if consumer.AckDelayedFrom != 0 {
		last = consumer.AckDelayedFrom - 1
	}
	return int64(last) - int64(max(consumer.Cursor, consumer.AttemptPosition))
}

// overdueConsumer returns a consumer whose line is too long for a new message with some time to live, or nil.
func (mb *CorrelationBuffers) overdueConsumer(b *buffer, timeToLive int64) *record.Consumer {
	for _, consumer := range b.Consumers {
		line := b.acknowledgedInLine(consumer)
		if consumer.ReturnedAt == 0 || line < LeastLine {
			continue
		}
		// A short-lived message is not refused for a line that is in no hurry, nor for one that is gone before it could be retried.
		life := max(timeToLive, mb.bufferedAfter(b, consumer.Cursor).GetTimeToLive())
		horizon := max(life, api.RetryAfter.Milliseconds())
		// This goes by departures alone, so that refusals cannot prolong themselves.
		away := max(0, mb.Meta.Now-consumer.ReturnedAt)
		if max(away, consumer.Turn/microsecondsPerMillisecond) > life {
			continue
		}
		line >>= 2 * away / horizon
		if line >= LeastLine && line*consumer.Turn/microsecondsPerMillisecond >= horizon && mb.hasLiveLine(b, consumer) {
			return consumer
		}
	}
	return nil
}

// hasLiveLine reports whether LeastLine messages at the head of a consumer's line have not expired. Its cursor
// passes the others only when it comes to them.
func (mb *CorrelationBuffers) hasLiveLine(b *buffer, consumer *record.Consumer) bool {
	var live, searched int
	mb.ScanBuffer(b, consumer.Cursor, func(buffered *record.BufferedMessage) bool {
		searched++
		if extendedExpiry(consumer, buffered) > mb.Meta.Now {
			live++
		}
		return live < LeastLine && searched < maxLineSearch
	})
	return live == LeastLine
}
