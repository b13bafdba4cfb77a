package dispatch

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/router"
)

// A leader leases jobs when it serves a fetch, and cannot know whether they arrive. So a node that gives a fetch
// up, or whose worker has left, names that fetch to the shard until the shard has answered. That ends the
// leases of this fetch and no others, and voids the fetch if it is still on its way. It also revokes the leases
// that it has stored for the fetch, which any later leader would otherwise begin with.

// An abandonment is the fetches from some slots that have been given up, or some jobs of one fetch. It goes by slots, because a shard
// that splits or moves leaves its leases to its successors.
type abandonment struct {
	// slots are those whose shards have yet to answer.
	slots    keys.Range
	call     *wire.Lease
	inFlight bool
}

func (d *Dispatcher) abandon(f fetch) *abandonment {
	at := slices.IndexFunc(d.abandoned, func(a *abandonment) bool { return a.slots == f.slots && a.call.Abandoned != nil && !a.inFlight })
	if at < 0 {
		at = len(d.abandoned)
		d.abandoned = append(d.abandoned, &abandonment{slots: f.slots, call: new(wire.Lease)})
	}
	a := d.abandoned[at]
	a.call.Abandoned = append(a.call.Abandoned, f.id)
	for _, revoke := range f.revocations {
		revoke()
	}
	d.keepTicking()
	return a
}

// giveBack shortens the leases of some jobs of a fetch, which its worker does not get.
func (d *Dispatcher) giveBack(f fetch, jobs []uint64) *abandonment {
	a := &abandonment{slots: f.slots, call: &wire.Lease{Fetch: f.id, Undelivered: jobs}}
	d.abandoned = append(d.abandoned, a)
	d.sendAbandonment(a)
	d.keepTicking()
	return a
}

// pending reports whether some shard may still hold leases of these fetches.
func (a *abandonment) pending() bool { return a.slots.First <= a.slots.Last }

// sendAbandoned runs for the first fetch in doubt, and otherwise once a tick. That bounds how often a leader searches its leases for this node.
func (d *Dispatcher) sendAbandoned() {
	for _, a := range d.abandoned {
		if !a.inFlight && a.pending() {
			d.sendAbandonment(a)
		}
	}
	d.abandoned = slices.DeleteFunc(d.abandoned, func(a *abandonment) bool { return !a.pending() })
}

// sendAbandonment goes to the first shard that has yet to answer it.
func (d *Dispatcher) sendAbandonment(a *abandonment) {
	a.inFlight = true
	shard := d.Map().Owner(a.slots.First)
	d.call(shard.Id, a.call, router.Timeout, func(reply *wire.Reply, _ bool) {
		a.inFlight = false
		if wasServed(reply) {
			a.slots.First = shard.LastSlot + 1
		}
	})
}

func wasServed(reply *wire.Reply) bool { return reply.GetResponse().GetJobs() != nil }

// slotsOf returns the slots of a shard, or all of them if the catalog does not have it.
func (d *Dispatcher) slotsOf(shard uint64) keys.Range {
	if p := d.Map().Placement(shard); p != nil {
		return keys.Range{First: p.FirstSlot, Last: p.LastSlot}
	}
	return keys.Range{Last: keys.Slots - 1}
}
