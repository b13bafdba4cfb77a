package engine

import (
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/router"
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

// An errand is a broadcast with its detours.
type errand struct {
	mail     *record.Envelope
	home     uint32
	deadline time.Duration
	done     func(*api.Response)

	// answer is that of the name's shard, once there is one.
	answer *api.Response
	// detoured says that other shards have been sent it, underWay counts those that have not
	// replied, and taken says that one of them may deliver it.
	detoured, taken bool
	underWay        int
}

// A detour is the slots that have not been sent an errand's signal.
type detour struct {
	*errand
	unsent keys.Range
}

// broadcast runs on any goroutine.
func (e *Engine) broadcast(cmd *record.Command, op *api.Broadcast, deadline time.Duration, done func(*api.Response)) {
	r := &errand{home: cmd.Slot, deadline: deadline, done: done, mail: &record.Envelope{
		Variables: op.Variables, BarrierPaths: cmd.BarrierPaths, Signal: &record.Signal{Name: op.Name, RequestId: cmd.Request.RequestId, Fingerprint: cmd.Fingerprint},
	}}
	e.send(router.Slot(cmd.Slot), wire.Call_WRITE, marshal(cmd), deadline, func(answer *api.Response) {
		r.answer = answer
		r.conclude()
	})
	e.loop.After(detourAfter, func() {
		if r.answer == nil {
			e.waitingDetours = append(e.waitingDetours, &detour{r, keys.Range{Last: keys.Slots - 1}})
			e.sendDetours()
		}
	})
}

// conclude passes the answer on. After a detour only a reused id can still be refused, once
// every shard has said that it knew the id.
func (r *errand) conclude() {
	if r.answer == nil || r.done == nil {
		return
	}
	if code := r.answer.Code; r.detoured && code != api.Code_OK && code != api.Code_UNKNOWN {
		if r.taken || code != api.Code_REQUEST_ID_REUSED {
			r.answer = api.Failure(api.Code_UNKNOWN, "the shard of this signal's name has not confirmed it, and others may deliver it: repeat it with the same request id")
		} else if r.underWay > 0 {
			return
		}
	}
	done := r.done
	r.done = nil
	r.mail = nil
	done(r.answer)
}

func (e *Engine) sendDetours() {
	for len(e.waitingDetours) > 0 {
		d := e.waitingDetours[0]
		if d.unsent.First > d.unsent.Last || d.answer != nil {
			e.waitingDetours[0] = nil
			e.waitingDetours = e.waitingDetours[1:]
			continue
		} else if e.detourLoad >= maxDetourLoad {
			return
		}
		span := e.catalog.Map().Span(d.unsent.First)
		span.First, d.unsent.First = d.unsent.First, span.Last+1
		if !span.Contains(d.home) {
			e.sendDetour(d.errand, span)
		}
	}
}

func (e *Engine) sendDetour(r *errand, span keys.Range) {
	r.mail.Slot = span.First
	r.mail.LastSlot = span.Last
	body := marshal(&record.Command{Envelope: r.mail})
	e.detourLoad += weigh(len(body))
	r.detoured = true
	r.underWay = r.underWay + 1
	e.router.Send(&router.Request{To: router.Slot(span.First), Body: body, Deadline: r.deadline, Done: func(reply *wire.Reply) {
		e.detourLoad -= weigh(len(body))
		// The shard has split since this was sent.
		if rest := reply.GetReceipt().GetRest(); rest != 0 {
			e.waitingDetours = append(e.waitingDetours, &detour{r, keys.Range{First: rest, Last: span.Last}})
		}
		r.underWay = r.underWay - 1
		r.taken = r.taken || reply.GetResponse().GetCode() != api.Code_NOT_FOUND
		r.conclude()
		e.loop.Post(e.sendDetours)
	}})
}
