package dispatch

import (
	"cmp"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// A job type is another type in each tenant, so a poll for several tenants stands in several lines. It leaves them all
// when its turn comes in one, and so is never given more jobs than it has asked for.

func (d *Dispatcher) tenantsOf(ask *api.ActivateJobs) (tenants []string, areAll bool) {
	if !slices.Contains(ask.Tenants, api.AllTenants) {
		return ask.Tenants, false
	}
	for _, tenant := range d.Map().Tenants() {
		tenants = append(tenants, tenant.Id)
	}
	return tenants, true
}

func (d *Dispatcher) activateInTenants(p *poll) {
	tenants, areAll := d.tenantsOf(p.ask)
	p.forAll = areAll
	jobType := p.ask.Type
	p.ask.Tenants = nil
	for _, tenant := range tenants {
		p.ask.Type = api.Qualify(tenant, jobType)
		d.workers.note(p.ask, d.Runtime.Now())
		t := d.typeState(p.ask.Type)
		d.enqueue(t, p)
		p.lines = append(p.lines, t)
	}
	d.polls += len(p.lines)
	d.further += len(p.lines) - 1
	// The tenants take turns, so that one's backlog does not keep the worker from the others.
	slices.SortStableFunc(p.lines, func(a, b *typeState) int { return cmp.Compare(a.drawnAt, b.drawnAt) })
	d.matchAll(p.lines)
}

func (d *Dispatcher) matchAll(lines []*typeState) {
	for _, t := range lines {
		d.match(t)
	}
}

// leaveOthers is for a poll that is leaving the line of t.
func (p *poll) leaveOthers(t *typeState) {
	for _, other := range p.lines {
		if other == t {
			p.ask.Type = t.jobType
		} else if at := slices.Index(other.polls, p); at >= 0 {
			other.polls = slices.Delete(other.polls, at, at+1)
		}
	}
}

// rejoinOthers is for a poll that is back at the head of the line of t.
func (d *Dispatcher) rejoinOthers(p *poll, t *typeState) {
	for i, other := range p.lines {
		if other != t {
			other = d.typeState(other.jobType) // A tick may have dropped the line while it was empty.
			p.lines[i] = other
			other.polls = slices.Insert(other.polls, 0, p)
		}
	}
	if len(p.lines) > 0 {
		d.Loop.Post(func() { d.matchAll(p.lines) })
	}
}

// missesATenant reports whether a tenant has been created since a poll for all began. Its worker's next poll has that one too.
func (d *Dispatcher) missesATenant(p *poll) bool {
	return p.forAll && len(p.lines) < len(d.Map().Tenants())
}
