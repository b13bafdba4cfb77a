package quota

import (
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

// wantedFor is how long shards go on giving up what they leave, after one has wanted more.
const wantedFor = 5 * time.Second

// A ledger adds up the shards' reports about one tenant. It is in the memory of the leader that has the slot of the
// tenant's id, and a new leader has it back after one round of reports.
type ledger struct {
	// stored has the last count of each shard, and bytes and slots are their sums.
	stored       map[keys.Range]int64
	bytes, slots int64
	// known is the greatest total that a shard has told of since the counts last covered all slots.
	known int64

	starts, searches pool
}

// A pool has the tokens that shards have left.
type pool struct {
	tokens      float64
	wantedUntil time.Duration
}

// Answer takes the body of a call of the kind wire.Call_QUOTAS.
func (e *Enforcer) Answer(body []byte) *wire.Reply {
	var reports wire.QuotaReports
	if reports.UnmarshalVT(body) != nil {
		return &wire.Reply{Response: api.Failure(api.Code_INVALID_ARGUMENT, "unreadable query")}
	}
	if e.ledgers == nil {
		e.ledgers = map[string]*ledger{}
	}
	reply := new(wire.Reply)
	for _, report := range reports.Tenants {
		l := e.ledgers[report.Tenant]
		if l == nil {
			l = &ledger{stored: map[keys.Range]int64{}}
			e.ledgers[report.Tenant] = l
		}
		reply.Quotas = append(reply.Quotas, l.answer(keys.Range{First: reports.FirstSlot, Last: reports.LastSlot}, report, e.Replica.Runtime.Now()))
	}
	return reply
}

func (l *ledger) answer(from keys.Range, report *wire.QuotaReport, now time.Duration) *wire.QuotaAnswer {
	if report.StoredBytes != nil {
		l.note(from, *report.StoredBytes)
	}
	// While some slots are not counted, as after a failover or a split, the last total stands.
	l.known = max(l.known, report.KnownTotal)
	if l.slots == keys.Slots {
		l.known = l.bytes
	}
	return &wire.QuotaAnswer{StoredBytes: max(l.bytes, l.known), Starts: l.starts.lend(report.Starts, now), SearchMillis: l.searches.lend(report.SearchMillis, now)}
}

// note replaces the counts of all shards that have had some of these slots.
func (l *ledger) note(from keys.Range, bytes int64) {
	if _, has := l.stored[from]; !has {
		for other, its := range l.stored {
			if other.First <= from.Last && from.First <= other.Last {
				l.bytes -= its
				l.slots -= slotsIn(other)
				delete(l.stored, other)
			}
		}
		l.slots += slotsIn(from)
	}
	l.bytes += bytes - l.stored[from]
	l.stored[from] = bytes
}

func slotsIn(r keys.Range) int64 { return int64(r.Last-r.First) + 1 }

func (p *pool) lend(trade *wire.QuotaTrade, now time.Duration) *wire.QuotaLoan {
	if trade == nil {
		return nil
	}
	if now >= p.wantedUntil {
		p.tokens = 0
	}
	if trade.Wants > 0 {
		p.wantedUntil = now + wantedFor
	}
	p.tokens = min(p.tokens+trade.Left, trade.Most)
	granted := min(p.tokens, trade.Wants)
	p.tokens -= granted
	return &wire.QuotaLoan{Granted: granted, Wanted: now < p.wantedUntil}
}
