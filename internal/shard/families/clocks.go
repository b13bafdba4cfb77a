package families

import (
	"cmp"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// The order of messages from different mailboxes.
//
// The problem: their clocks may differ. But a measured offset is wrong by up to a round trip, so converting each time would
// reorder the messages of two shards whose clocks agree.
//
// The invariant: a family corrects a time only by what the measurements prove. Clocks that may agree get the same offset.

// maxClocks bounds a family's row.
const maxClocks = 16

// offsetWithin returns what to take from the times of a clock that is ahead by something between two bounds. It also reports whether a known clock may be that one.
func (f *family) offsetWithin(low, high int64) (offset int64, isKnown bool) {
	gap := func(c *record.KnownClock) int64 { return max(0, low-c.GetHigh()) + min(0, high-c.GetLow()) }
	if len(f.Clocks) == 0 {
		return gap(nil), false
	}
	nearest := slices.MinFunc(f.Clocks, func(a, b *record.KnownClock) int { return cmp.Compare(max(gap(a), -gap(a)), max(gap(b), -gap(b))) })
	return nearest.Offset + gap(nearest), gap(nearest) == 0
}

// noteClock returns the offset of the mailbox that has sent a receipt.
func (f *family) noteClock(receipt *record.Receipt) int64 {
	high := receipt.ClockOffset + receipt.ClockDoubt
	low := high - receipt.ClockSpread
	offset, isKnown := f.offsetWithin(low, high)
	if !isKnown && len(f.Clocks) < maxClocks {
		f.Clocks = append(f.Clocks, &record.KnownClock{Low: low, High: high, Offset: offset})
	}
	return offset
}

// timeOfOffer returns the time by which an offer is ordered among messages. It means nothing for another input. It has
// the offset of its wait if that has had an answer, or two offers could each wait for the other.
func (ft *Table) timeOfOffer(f *family, in *record.Input) int64 {
	o := in.Envelope.GetOffer()
	if o == nil || len(f.Clocks) == 0 {
		return o.GetStoredAt() + in.Envelope.GetClockOffset()
	}
	if u := ft.unconfirmedAt(f, ft.waitKey(f.key, in.Path, o.Subscription.Instance, o.Subscription.Wait)); u != nil && u.ClockOffset != nil {
		return o.StoredAt - *u.ClockOffset
	}
	doubt := max(ft.Margin(), f.Clocks[0].High-f.Clocks[0].Low)
	offset, _ := f.offsetWithin(-in.Envelope.ClockOffset-doubt, -in.Envelope.ClockOffset+doubt)
	return o.StoredAt - offset
}
