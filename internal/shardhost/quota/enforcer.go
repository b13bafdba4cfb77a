// Package quota holds tenants to their quotas, and counts what each of them uses.
//
// A quota is for the whole cluster, but a shard's leader judges each request without asking any other. It has the share of
// its slots for certain. A few times a second it reports to the tenant's ledger, which adds up the stored bytes, and lends
// to one shard what the others have left of a rate. Nothing here is logged, so no guarantee of safety depends on it.
package quota

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/shardhost/term"
)

const (
	// A shard takes startBurst's worth of its share at once, and extraStarts more, because starts reach it at random.
	// Without those, a small share would refuse a tenant that is well within its quota.
	startBurst, extraStarts = time.Second, 10
	// searchBurst is as much for searches.
	searchBurst = 10 * time.Second
	// countEvery is how often stored bytes are counted for the metrics, if no quota needs them sooner.
	countEvery = 5 * time.Second
)

var stillCounting = flow.Refusal{Reason: api.Reason_QUOTA_UNKNOWN, Words: "it is still counting the tenant's stored bytes"}

// An Enforcer belongs to one replica's apply loop, except for AdmitStart.
type Enforcer struct {
	Replica *term.Replica
	Usage   *Usage

	// accounts has one for each of tenants. It is nil while there is only the default one, without a quota.
	accounts atomic.Pointer[map[string]*account]
	tenants  []*api.Tenant
	// The next count of stored bytes is due at countAt, and the next report at reportAt.
	countAt, reportAt time.Duration
	// limitsBytes says that some tenant has a quota of stored bytes.
	limitsBytes bool
	// ledgers has those of the tenants whose ids are in this shard's slots.
	ledgers map[string]*ledger
	// term counts the terms that have ended.
	term uint64
}

// An account is one tenant's on one shard.
type account struct {
	tenant string
	quota  *api.Quota
	use    *Use

	starts, searches *bucket
	isFull           atomic.Bool
	// isUnknown is set while neither the shard nor its node knows anything of the stored bytes, as on a node that has just joined.
	isUnknown  atomic.Bool
	isAnswered bool
	// includedBytes is this shard's part of Use.knownTotal, as of includedAt. It is nil if that is unknown.
	includedBytes *int64
	includedAt    time.Duration

	tooManyStarts, tooManyBytes, tooManySearches flow.Refusal
}

// Open adopts what the node knows, for the starts that reach a new shard before its first Tick.
func (e *Enforcer) Open() { e.follow(e.Replica.Node.Tenants()) }

// Tick follows the catalog and the index. A leader calls it from the beginning of its term.
func (e *Enforcer) Tick(now time.Duration) {
	if tenants := e.Replica.Node.Tenants(); !slices.Equal(tenants, e.tenants) {
		e.follow(tenants)
	}
	if now < e.reportAt {
		return
	}
	e.reportAt = now + e.reportInterval()
	var stored map[string]int64
	if e.limitsBytes || now >= e.countAt {
		stored = e.Replica.View.StoredBytes()
	}
	if stored != nil {
		e.countAt = now + countEvery
		e.Usage.stored.Store(e.Replica.ID, stored)
	}
	if e.InUse() {
		e.report(stored, now)
	}
}

// End is called at the end of a term.
func (e *Enforcer) End() {
	e.term++
	e.tenants = nil
	e.ledgers = nil
	e.Usage.stored.Delete(e.Replica.ID)
}

// follow keeps the accounts whose quotas have not changed.
func (e *Enforcer) follow(tenants []*api.Tenant) {
	e.tenants = tenants
	e.countAt = 0
	e.reportAt = 0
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
		if t.Quota.GetStoredBytes() == 0 {
			a.use.knownTotal.Store(0) // Nobody keeps it up to date.
		}
		a.includedBytes = nil
		e.judgeBytes(a, nil, 0)
		accounts[t.Id] = a
		e.limitsBytes = e.limitsBytes || t.Quota.GetStoredBytes() > 0
	}
	e.accounts.Store(&accounts)
}

func (e *Enforcer) newAccount(t *api.Tenant) *account {
	a := &account{tenant: t.Id, quota: t.Quota, use: e.Usage.of(t.Id)}
	if q := t.Quota; !q.LimitsNothing() {
		a.starts = newBucket(q.StartsPerSecond, e.share(), startBurst, extraStarts)
		a.searches = newBucket(q.SearchMillisPerSecond, e.share(), searchBurst, 0)
		refusal := func(part *api.Quota) flow.Refusal {
			return flow.Refusal{Reason: api.Reason_OVER_QUOTA, Words: fmt.Sprintf("tenant %q has used up its quota of %s", t.Id, part.InWords())}
		}
		a.tooManyStarts = refusal(&api.Quota{StartsPerSecond: q.StartsPerSecond})
		a.tooManyBytes = refusal(&api.Quota{StoredBytes: q.StoredBytes})
		a.tooManyBytes.Words += ": erase some of its instances, or raise the quota"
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
		return flow.Refusal{}
	}
	process := e.Replica.Node.ProcessID(start.Flow.Source)
	a := e.accountOf(api.TenantOf(process))
	if a == nil || process == "" {
		return flow.Refusal{} // The node has yet to hear of it.
	}
	if a.isFull.Load() {
		a.use.RefusedForBytes.Add(1)
		return a.tooManyBytes
	}
	if a.isUnknown.Load() {
		return stillCounting
	}
	starts := 1 + len(start.AlsoStarts)
	if a.starts != nil && !a.starts.admit(float64(starts), e.Replica.Runtime.Now()) {
		a.use.RefusedForStarts.Add(1)
		return a.tooManyStarts
	}
	a.use.Starts.Add(int64(starts))
	return flow.Refusal{}
}
