// Package quota holds tenants to their quotas, and counts what each of them uses.
//
// A quota is for the whole cluster, and each shard's leader enforces the share of its slots, without asking any other.
// That is fair because a hash spreads a tenant's starts evenly over the slots. Nothing here is logged, so no
// guarantee of safety depends on it.
package quota

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/shardhost/term"
)

const (
	// A shard takes startBurst's worth of its share at once, and extraStarts more, because starts reach it at random.
	// Without those, a small share would refuse a tenant that is well within its quota.
	startBurst, extraStarts = time.Second, 10
	// searchBurst is as much for searches.
	searchBurst = 10 * time.Second
	// Stored bytes are counted every enforceEvery while some tenant has a quota of them, and otherwise only for the metrics.
	enforceEvery, reportEvery = 500 * time.Millisecond, 5 * time.Second
)

// An Enforcer belongs to one replica's apply loop, except for AdmitStart.
type Enforcer struct {
	Replica *term.Replica
	Usage   *Usage

	// accounts has one for each of tenants. It is nil while there is only the default one, without a quota.
	accounts atomic.Pointer[map[string]*account]
	tenants  []*api.Tenant
	// countedAt is when the stored bytes were last counted, if isCounted.
	countedAt time.Duration
	isCounted bool
	// limitsBytes says that some tenant has a quota of stored bytes.
	limitsBytes bool
}

// An account is one tenant's on one shard.
type account struct {
	quota *api.Quota
	use   *Use
	// share is the shard's part of the quota.
	share float64
	// starts belongs to the control loop.
	starts, searches bucket
	isFull           atomic.Bool

	tooManyStarts, tooManyBytes, tooManySearches flow.Refusal
}

// A bucket is a token bucket, as the time at which all that was taken from it will have been made up for.
type bucket struct{ fullAt time.Duration }

func (b *bucket) take(worth, now time.Duration) { b.fullAt = max(b.fullAt, now) + worth }

func (b *bucket) isEmpty(burst, now time.Duration) bool { return b.fullAt-now >= burst }

// Tick follows the catalog and the index. A leader calls it from the beginning of its term.
func (e *Enforcer) Tick(now time.Duration) {
	if tenants := e.Replica.Node.Tenants(); !slices.Equal(tenants, e.tenants) {
		e.follow(tenants)
	}
	if since := now - e.countedAt; e.isCounted && since < reportEvery && (since < enforceEvery || !e.limitsBytes) {
		return
	}
	stored := e.Replica.View.StoredBytes()
	if stored == nil {
		return
	}
	e.countedAt = now
	e.isCounted = true
	e.Usage.stored.Store(e.Replica.ID, stored)
	for _, t := range e.tenants {
		if limit := t.Quota.GetStoredBytes(); limit > 0 {
			a := e.accountOf(t.Id)
			a.isFull.Store(float64(stored[t.Id]) >= float64(limit)*a.share)
		}
	}
}

// End is called at the end of a term.
func (e *Enforcer) End() {
	e.isCounted = false
	e.Usage.stored.Delete(e.Replica.ID)
}

// follow keeps the accounts whose quotas have not changed.
func (e *Enforcer) follow(tenants []*api.Tenant) {
	e.tenants = tenants
	e.isCounted = false
	e.limitsBytes = false
	if len(tenants) == 1 && tenants[0].Quota.LimitsNothing() {
		e.accounts.Store(nil)
		return
	}
	accounts := make(map[string]*account, len(tenants))
	for _, t := range tenants {
		a := e.accountOf(t.Id)
		if a == nil || a.quota != t.Quota {
			a = e.newAccount(t)
		}
		accounts[t.Id] = a
		e.limitsBytes = e.limitsBytes || t.Quota.GetStoredBytes() > 0
	}
	e.accounts.Store(&accounts)
}

func (e *Enforcer) newAccount(t *api.Tenant) *account {
	slots := e.Replica.Shard.Slots
	a := &account{quota: t.Quota, use: e.Usage.of(t.Id), share: float64(slots.Last-slots.First+1) / keys.Slots}
	if q := t.Quota; !q.LimitsNothing() {
		refusal := func(part *api.Quota) flow.Refusal {
			return flow.Refusal(fmt.Sprintf("tenant %q %s %s", t.Id, api.OverQuota, part.InWords()))
		}
		a.tooManyStarts = refusal(&api.Quota{StartsPerSecond: q.StartsPerSecond})
		a.tooManyBytes = refusal(&api.Quota{StoredBytes: q.StoredBytes}) + ": erase some of its instances, or raise the quota"
		a.tooManySearches = refusal(&api.Quota{SearchMillisPerSecond: q.SearchMillisPerSecond})
	}
	return a
}

func (e *Enforcer) accountOf(tenant string) *account {
	if accounts := e.accounts.Load(); accounts != nil {
		return (*accounts)[tenant]
	}
	return nil
}

// InUse reports whether there is anything to count or to refuse. It is safe on any loop.
func (e *Enforcer) InUse() bool { return e.accounts.Load() != nil }

// AdmitStart counts a start, or says why it is refused. It runs on the control loop. What a running instance
// starts is passed over, because refusing that would hold the instance up.
func (e *Enforcer) AdmitStart(start flow.Ticket) flow.Refusal {
	if start.Owed {
		return ""
	}
	process := e.Replica.Node.ProcessID(start.Flow.Source)
	a := e.accountOf(api.TenantOf(process))
	if a == nil || process == "" {
		return "" // The node has yet to hear of it.
	}
	if a.isFull.Load() {
		a.use.RefusedForBytes.Add(1)
		return a.tooManyBytes
	}
	starts := 1 + len(start.AlsoStarts)
	if rate := a.quota.GetStartsPerSecond(); rate > 0 {
		now := e.Replica.Runtime.Now()
		interval := time.Duration(float64(time.Second) / (float64(rate) * a.share))
		if a.starts.isEmpty(startBurst+extraStarts*interval, now) {
			a.use.RefusedForStarts.Add(1)
			return a.tooManyStarts
		}
		a.starts.take(time.Duration(starts)*interval, now)
	}
	a.use.Starts.Add(int64(starts))
	return ""
}
