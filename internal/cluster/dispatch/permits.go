package dispatch

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/shardhost/leasing"
	"github.com/millrace-io/millrace/internal/transport/router"
)

// askAgainAfter is the pause after the owner of a limit has not answered.
const askAgainAfter = 50 * time.Millisecond

// renewPermitEvery is longer than most draws take, so that only those over slow links renew their permits.
const renewPermitEvery = leasing.PermitLife / 8

// A permit lets one draw hand out some jobs of a type that has a limit. shardhost/leasing/limits.go has the protocol.
type permit struct {
	id      uint64
	jobs    int
	until   time.Duration
	settled bool
	// shards are those that its jobs may come from. If it is never settled, it counts against no other.
	shards []uint64
}

// mostPermitted bounds the shards of a permit.
const mostPermitted = 2 * maxShares

// covers reports whether a draw may use a source. p is nil for a type without a limit.
func (p *permit) covers(s *source) bool { return p == nil || slices.Contains(p.shards, s.shard) }

// askForPermit is for a type whose first poll waits. It has one question under way at a time.
func (d *Dispatcher) askForPermit(t *typeState) {
	if t.asking {
		return
	}
	top := t.topPriority(d.slow)
	if !slices.ContainsFunc(t.sources, func(s *source) bool { return s.mayGive(top) }) {
		return
	}
	t.asking = true
	d.fetches++
	p := &permit{id: d.FirstFetch + d.fetches, until: d.Runtime.Now() + leasing.PermitLife}
	ask := &wire.Permit{Type: t.jobType, Id: p.id, Wanted: uint32(t.polls[0].ask.MaxJobs)}
	for _, s := range t.sources {
		if len(t.sources) <= mostPermitted || len(p.shards) < mostPermitted && s.mayGive(top) {
			slots := d.slotsOf(s.shard)
			p.shards = append(p.shards, s.shard)
			ask.Slots = append(ask.Slots, slots.First, slots.Last)
		}
	}
	d.callOwner(ask, func(reply *wire.Reply, inDoubt bool) {
		p.jobs = int(reply.GetAllowance().GetGranted())
		if p.jobs > 0 {
			t.asking = false
			t.permit = p
			d.match(t)
		}
		if inDoubt && p.jobs == 0 || t.permit == p {
			t.permit = nil
			d.settle(t, p, nil)
			d.match(t) // Other shards may have got jobs meanwhile.
		}
		if p.jobs > 0 {
			return
		}
		wait := askAgainAfter
		if allowance := reply.GetAllowance(); allowance != nil {
			wait = time.Duration(allowance.RetryAfter) * time.Millisecond
		}
		d.Loop.After(wait, func() {
			t.asking = false
			d.match(t)
		})
	})
}

// keepRenewing keeps a permit alive until it is settled, however many round trips its draw takes.
func (d *Dispatcher) keepRenewing(t *typeState, p *permit) {
	var renew func()
	renew = func() {
		if p.settled {
			return
		}
		until := d.Runtime.Now() + leasing.PermitLife
		d.callOwner(&wire.Permit{Type: t.jobType, Id: p.id, Renew: true}, func(reply *wire.Reply, _ bool) {
			if reply.GetAllowance().GetGranted() > 0 {
				p.until = max(p.until, until)
			}
		})
		d.Loop.After(renewPermitEvery, renew)
	}
	age := d.Runtime.Now() - (p.until - leasing.PermitLife)
	d.Loop.After(max(0, renewPermitEvery-age), renew)
}

// settle tells the owner which jobs a permit has been used for. If that is lost, the whole permit counts as used.
func (d *Dispatcher) settle(t *typeState, p *permit, jobs []*api.Job) {
	p.settled = true
	settled := &wire.Permit{Type: t.jobType, Id: p.id}
	for _, job := range jobs {
		settled.Slots = append(settled.Slots, keys.Slot(job.Key))
	}
	d.callOwner(settled, func(*wire.Reply, bool) {})
}

func (d *Dispatcher) callOwner(p *wire.Permit, done func(reply *wire.Reply, inDoubt bool)) {
	d.send(router.Slot(keys.SlotOf(d.Map().Salt, p.Type)), &wire.Lease{Permit: p}, leasing.PermitLife, done)
}

// CountLeases asks how many jobs of a type are leased in some slots. That fails if they are not all in one shard.
func (d *Dispatcher) CountLeases(slots keys.Range, jobType string, done func(leases int, counted bool)) {
	d.send(router.Slot(slots.First), &wire.Lease{Count: jobType}, maxFetchTimeout, func(reply *wire.Reply, _ bool) {
		a := reply.GetAllowance()
		done(int(a.GetLeases()), a != nil && a.FirstSlot <= slots.First && slots.Last <= a.LastSlot)
	})
}
