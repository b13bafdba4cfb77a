package dispatch

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/router"
)

// A leader leases jobs when it serves a fetch, and cannot know whether they arrive. So a node that gives a fetch
// up, or whose worker has left, names that fetch to the shard until the shard has answered. That ends the
// leases of this fetch and no others, and voids the fetch if it is still on its way.

// An abandonment is the fetches from some slots that have been given up. It goes by slots, because a shard
// that splits or moves leaves its leases to its successors.
type abandonment struct {
	// slots are those whose shards have yet to answer.
	slots    keys.Range
	fetches  []uint64
	inFlight bool
}

func (d *Dispatcher) abandon(f fetch) *abandonment {
	at := slices.IndexFunc(d.abandoned, func(a *abandonment) bool { return a.slots == f.slots && !a.inFlight })
	if at < 0 {
		at = len(d.abandoned)
		d.abandoned = append(d.abandoned, &abandonment{slots: f.slots})
	}
	d.abandoned[at].fetches = append(d.abandoned[at].fetches, f.id)
	d.keepTicking()
	return d.abandoned[at]
}

// pending reports whether some shard may still hold leases of these fetches.
func (a *abandonment) pending() bool { return a.slots.First <= a.slots.Last }

// sendAbandoned runs for the first fetch in doubt, and otherwise once a tick. That bounds how often a leader searches its leases for this node.
func (d *Dispatcher) sendAbandoned() {
	for _, a := range d.abandoned {
		if a.inFlight {
			continue
		}
		a.inFlight = true
		shard := d.Map().Owner(a.slots.First)
		d.call(shard.Id, &wire.Lease{Abandoned: a.fetches}, router.Timeout, func(reply *wire.Reply, _ bool) {
			a.inFlight = false
			if wasServed(reply) {
				a.slots.First = shard.LastSlot + 1
			}
		})
	}
	d.abandoned = slices.DeleteFunc(d.abandoned, func(a *abandonment) bool { return !a.pending() })
}

func wasServed(reply *wire.Reply) bool { return reply.GetResponse().GetJobs() != nil }

// slotsOf returns the slots of a shard, or all of them if the catalog does not have it.
func (d *Dispatcher) slotsOf(shard uint64) keys.Range {
	if p := d.Map().Placement(shard); p != nil {
		return keys.Range{First: p.FirstSlot, Last: p.LastSlot}
	}
	return keys.Range{Last: keys.Slots - 1}
}
