package quota

import (
	"sync"
	"time"

	"github.com/millrace-io/millrace/internal/schema/wire"
)

// peakDecay is what remains of the peak of a shard's demand from one report to the next.
const peakDecay = 0.9

// A bucket is a token bucket that fills at a shard's share of a rate. What overflows it can go to the ledger, and from
// there to another shard. No token is made twice, so all shards together keep to the rate. The nil bucket is never empty.
type bucket struct {
	// whole is the tenant's rate and share this shard's, in tokens a second.
	whole, share, capacity float64

	mu sync.Mutex
	// tokens is above the capacity only after a loan.
	tokens   float64
	filledAt time.Duration
	// left is what has overflowed since the last report. It counts only while isWanted, or else each rush would begin with a second burst.
	left     float64
	isWanted bool
	// demand is what has been asked for since the last report.
	demand, peak float64
}

// newBucket returns a full one that holds burst's worth of its share and some extra tokens, or nil if the rate is zero.
func newBucket(rate int64, share float64, burst time.Duration, extra float64) *bucket {
	if rate <= 0 {
		return nil
	}
	b := &bucket{whole: float64(rate), share: float64(rate) * share}
	b.capacity = b.share*burst.Seconds() + extra
	b.tokens = b.capacity
	return b
}

func (b *bucket) fill(now time.Duration) {
	if now <= b.filledAt { // Two loops read the clock.
		return
	}
	added := b.share * (now - b.filledAt).Seconds()
	kept := min(added, max(0, b.capacity-b.tokens))
	b.tokens += kept
	if b.isWanted {
		b.left += added - kept
	}
	b.filledAt = now
}

// admit takes some tokens unless the bucket is empty. That may leave it in debt.
func (b *bucket) admit(tokens float64, now time.Duration) bool {
	if b == nil {
		return true
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.fill(now)
	b.demand += tokens
	if b.tokens <= 0 {
		return false
	}
	b.tokens -= tokens
	return true
}

// charge takes the tokens for work that has been done.
func (b *bucket) charge(tokens float64, now time.Duration) {
	if b == nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.fill(now)
	b.demand += tokens
	b.tokens -= tokens
}

// trade gives up what the shard does not need, and asks for enough to last until the report after next.
func (b *bucket) trade(interval, now time.Duration) *wire.QuotaTrade {
	if b == nil {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.fill(now)
	most := b.whole * max(startBurst, 2*interval).Seconds()
	b.peak = min(most/2, max(b.demand, b.peak*peakDecay))
	need := 2 * b.peak
	spare := max(0, b.tokens-max(b.capacity, need))
	b.tokens -= spare
	trade := &wire.QuotaTrade{Left: b.left + spare, Wants: max(0, need-b.tokens), Most: most}
	b.left = 0
	b.demand = 0
	return trade
}

func (b *bucket) borrow(loan *wire.QuotaLoan, now time.Duration) {
	if b == nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.fill(now)
	b.tokens += loan.GetGranted()
	b.isWanted = loan.GetWanted()
}
