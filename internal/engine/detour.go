package engine

import (
	"time"

	"github.com/millrace-io/millrace/internal/api"
	"github.com/millrace-io/millrace/internal/keys"
	"github.com/millrace-io/millrace/internal/record"
	"github.com/millrace-io/millrace/internal/router"
	"github.com/millrace-io/millrace/internal/wire"
)

// A signal whose name's shard does not answer is taken to all other shards, since only
// that one knows which have subscribers; shard/detour.go is their side. Each gets the
// signals of the dead shards' names and no others, so its share does not grow with the cluster.
const (
	// detourAfter outlasts an election, and leaves most of the 5 s for the deliveries.
	detourAfter = 1500 * time.Millisecond
	// maxDetourLoad bounds the calls under way, as maxLoad does. The others wait their turn.
	maxDetourLoad = 8192
)

type detours struct {
	waitingDetours []*detour
	detourLoad     int64
}

type detour struct {
	call *call
	mail *record.Mail
	// home is the slot of its name, and unsent the slots that have not been sent it.
	home   uint32
	unsent keys.Range
}

// broadcast runs on any goroutine.
func (e *Engine) broadcast(cmd *record.Command, op *api.Broadcast, deadline time.Duration, done func(*api.Response)) {
	c := e.send(router.Slot(cmd.Slot), wire.Call_WRITE, marshal(cmd), deadline, done)
	if c == nil {
		return
	}
	e.loop.After(detourAfter, func() {
		if c.done == nil {
			return
		}
		c.detoured = true
		e.waitingDetours = append(e.waitingDetours, &detour{call: c, home: cmd.Slot, unsent: keys.Range{Last: keys.Slots - 1}, mail: &record.Mail{
			Variables: op.Variables, Signal: &record.Signal{Name: op.Name, RequestId: cmd.Request.RequestId, Fingerprint: cmd.Fingerprint},
		}})
		e.sendDetours()
	})
}

func (e *Engine) sendDetours() {
	for len(e.waitingDetours) > 0 && e.detourLoad < maxDetourLoad {
		d := e.waitingDetours[0]
		if d.unsent.First > d.unsent.Last || d.call.done == nil {
			e.waitingDetours[0], e.waitingDetours = nil, e.waitingDetours[1:]
			continue
		}
		span := e.copy.Map().Span(d.unsent.First)
		span.First, d.unsent.First = d.unsent.First, span.Last+1
		if !span.Contains(d.home) {
			e.sendDetour(d, span)
		}
	}
}

func (e *Engine) sendDetour(d *detour, span keys.Range) {
	d.mail.Slot, d.mail.LastSlot = span.First, span.Last
	body := marshal(&record.Command{Mail: d.mail})
	e.detourLoad += weigh(len(body))
	e.router.Send(&router.Request{To: router.Slot(span.First), Body: body, Deadline: d.call.Deadline, Done: func(reply *wire.Reply) {
		e.detourLoad -= weigh(len(body))
		// The shard has split since this was sent.
		if rest := reply.GetReceipt().GetRest(); rest != 0 {
			e.waitingDetours = append(e.waitingDetours, &detour{d.call, d.mail, d.home, keys.Range{First: rest, Last: span.Last}})
		}
		e.loop.Post(e.sendDetours)
	}})
}
