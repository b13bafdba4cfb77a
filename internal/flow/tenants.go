package flow

import (
	"time"
)

// A Tenant groups flows and processes. Zero is the default tenant.
//
// Tenants share a shard equally, however many processes each has. Rather than keep a third level of queues,
// a flow or a process is charged as many times the cost of its work as its tenant has contenders. While
// there is only the default tenant, that factor is one.
type Tenant uint16

// waitingTenants counts the flows of a class that have commands, apart from the default tenant's.
type waitingTenants struct {
	flows map[Tenant]int
	total int
}

func (w *waitingTenants) add(tenant Tenant, flows int) {
	if tenant == 0 {
		return
	}
	if w.flows == nil {
		w.flows = map[Tenant]int{}
	}
	w.flows[tenant] += flows
	w.total += flows
}

// crowd returns how many flows of its tenant a waiting flow shares the class with, itself included.
func (c *classTurns[T]) crowd(q *queue[T]) Work {
	switch {
	case c.tenants.total == 0:
		return 1
	case q.tenant == 0:
		return Work(len(c.waiting) - c.tenants.total)
	}
	return Work(c.tenants.flows[q.tenant])
}

// claim is what a process takes on in a tick, times its crowd. One that is being refused counts as at the level. Its rate says
// little, since with many processes it gets a start only now and then.
func (a *admission) claim(c *account, now time.Duration) float64 {
	if a.level > 0 && (c.rate*c.crowd > a.level || now < c.limitedUntil) {
		return a.level
	}
	return c.rate * c.crowd
}

// weighTenants sets each account's crowd to its tenant's work over that of the tenant's heaviest process. So that process
// reaches the level when the tenant as a whole does, and the tenant's lighter processes are spared as before.
func (a *admission) weighTenants(now time.Duration) {
	type sum struct{ heaviest, total float64 }
	sums := map[Tenant]sum{}
	for _, c := range a.all {
		if work := a.claim(c, now) / c.crowd; work >= 1 {
			s := sums[c.tenant]
			sums[c.tenant] = sum{max(s.heaviest, work), s.total + work}
		}
	}
	for _, c := range a.all {
		c.crowd = 1
		if s, contends := sums[c.tenant]; contends && len(sums) > 1 {
			c.crowd = s.total / s.heaviest
		}
	}
}

// lacksCredit reports whether a start would overdraw its process's bucket while its tenant's is empty too. In a large crowd one
// start is worth many buckets, so the processes would otherwise all take theirs at once, and fill the shard for seconds.
func (a *admission) lacksCredit(payer, started *account, depth, maxCharge float64) bool {
	if payer.crowd == 1 || a.tenantsSpent[payer.tenant] < depth {
		return false
	}
	cost := started.costOfStart(maxCharge)
	return payer.spent+cost*payer.crowd > depth
}

func (a *admission) refillTenants(level, speed float64) {
	for tenant, spent := range a.tenantsSpent {
		a.tenantsSpent[tenant] = max(0, min(spent, (burstTicks+overdraftTicks)*level+maxCharge(level, speed))-level)
	}
}
