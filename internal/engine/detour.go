package engine

import (
	"time"

	"github.com/millrace-io/millrace/internal/api"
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
	// shards are those that have not been sent it.
	shards []*record.Placement
}

// broadcast runs on any goroutine.
func (e *Engine) broadcast(cmd *record.Command, op *api.Broadcast, deadline time.Duration, done func(*api.Response)) {
	c := e.send(e.copy.Map().Owner(cmd.Slot).Id, wire.Call_WRITE, marshal(cmd), deadline, done)
	if c == nil {
		return
	}
	e.loop.After(detourAfter, func() {
		if c.done == nil {
			return
		}
		c.detoured = true
		e.waitingDetours = append(e.waitingDetours, &detour{call: c, shards: e.copy.Map().Shards, mail: &record.Mail{
			Variables: op.Variables, Signal: &record.Signal{Name: op.Name, RequestId: cmd.Request.RequestId, Fingerprint: cmd.Fingerprint},
		}})
		e.sendDetours()
	})
}

func (e *Engine) sendDetours() {
	for len(e.waitingDetours) > 0 && e.detourLoad < maxDetourLoad {
		d := e.waitingDetours[0]
		if len(d.shards) == 0 || d.call.done == nil {
			e.waitingDetours[0], e.waitingDetours = nil, e.waitingDetours[1:]
			continue
		}
		shard := d.shards[0]
		if d.shards = d.shards[1:]; shard.Id == d.call.Group {
			continue
		}
		d.mail.Slot = shard.FirstSlot
		body := marshal(&record.Command{Mail: d.mail})
		e.detourLoad += weigh(len(body))
		e.router.Send(&router.Request{Group: shard.Id, Body: body, Deadline: d.call.Deadline, Done: func(*wire.Reply) {
			e.detourLoad -= weigh(len(body))
			e.loop.Post(e.sendDetours)
		}})
	}
}
