package quota

import (
	"maps"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

const (
	// A shard reports at each tick, or in a large cluster so seldom that a ledger gets one report in timePerReport.
	timePerReport = time.Millisecond
	// silentAfter is how much later than expected a ledger's answer may be, before the shard goes by its own count.
	silentAfter = 2 * time.Second
)

func (e *Enforcer) share() float64 { return float64(slotsIn(e.Replica.Shard.Slots)) / keys.Slots }

func (e *Enforcer) reportInterval() time.Duration {
	return time.Duration(float64(timePerReport) / e.share())
}

// report sends one call to each shard that has the ledger of a tenant with a quota. stored is nil if the shard cannot count.
func (e *Enforcer) report(stored map[string]int64, now time.Duration) {
	bySlot := map[uint32][]*account{}
	for _, t := range e.tenants {
		if !t.Quota.LimitsNothing() {
			slot := e.Replica.Node.Owner(keys.SlotOf(e.Replica.Shard.Salt, t.Id)).First
			bySlot[slot] = append(bySlot[slot], e.accountOf(t.Id))
		}
	}
	interval := e.reportInterval()
	for _, slot := range slices.Sorted(maps.Keys(bySlot)) {
		accounts := bySlot[slot]
		reports := &wire.QuotaReports{FirstSlot: e.Replica.Shard.Slots.First, LastSlot: e.Replica.Shard.Slots.Last}
		for _, a := range accounts {
			report := &wire.QuotaReport{Tenant: a.tenant, KnownTotal: a.use.knownTotal.Load(), Starts: a.starts.trade(interval, now), SearchMillis: a.searches.trade(interval, now)}
			if stored != nil {
				report.StoredBytes = new(stored[a.tenant])
			}
			reports.Tenants = append(reports.Tenants, report)
			e.judgeBytes(a, report.StoredBytes, now)
		}
		term := e.term
		e.Replica.Node.ReportQuotas(slot, reports, func(answers []*wire.QuotaAnswer) {
			e.Replica.Loop.Post(func() {
				if e.term == term && len(answers) == len(accounts) {
					for n, a := range accounts {
						e.answered(a, reports.Tenants[n], answers[n])
					}
				}
			})
		})
	}
}

func (e *Enforcer) answered(a *account, report *wire.QuotaReport, answer *wire.QuotaAnswer) {
	now := e.Replica.Runtime.Now()
	a.starts.borrow(answer.Starts, now)
	a.searches.borrow(answer.SearchMillis, now)
	if a.quota.GetStoredBytes() > 0 {
		a.use.knownTotal.Store(answer.StoredBytes)
		a.includedBytes = nil
		a.isAnswered = true
		e.judgeBytes(a, report.StoredBytes, now)
	}
}

// judgeBytes decides whether a tenant is full, by the ledger's last total and this shard's growth since then. While the
// ledger is silent, all shards are taken to grow like this one. own is nil if the shard cannot count.
func (e *Enforcer) judgeBytes(a *account, own *int64, now time.Duration) {
	total := a.use.knownTotal.Load()
	if own != nil {
		if a.includedBytes == nil {
			a.includedBytes = own
			a.includedAt = now
		}
		growth := float64(*own - *a.includedBytes)
		if now-a.includedAt > e.reportInterval()+silentAfter {
			growth /= e.share()
		}
		total = max(*own, total+int64(growth))
	}
	a.isUnknown.Store(a.quota.GetStoredBytes() > 0 && own == nil && total == 0 && !a.isAnswered)
	a.isFull.Store(a.quota.GetStoredBytes() > 0 && total >= a.quota.GetStoredBytes())
}
