package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// An observer records what a cluster does. It counts time in commits, called ticks.
type observer struct {
	*cluster
	logs          map[*replica][]logged
	lastEnvelopes []*record.Envelope
	// judging ends when time is about to outrun the dedup window.
	judging bool
	tick    int

	instances []uint64
	processOf map[uint64]string
	journals  map[uint64][]seenEvent
	sentAt    map[string]int
	// accepted has the first answer to each request that was not refused.
	accepted map[string]acceptance
	// inQueue has the requests that wait for their turn, by their reply barriers.
	inQueue map[uint64]*api.Request
	// queuedAt has the time at which each of those first came, by its id. The waits that it opens count from then.
	queuedAt map[string]int64
	// held has the reply barriers that replies wait for, and queuedJobs what a leader would believe.
	held                     map[holdOn]bool
	queuedJobs, withheldJobs map[JobChange]bool
	signals                  map[string]*seenSignal
	messages                 map[uint64]*seenMessage
	// openWaits has each instance's message waits, and intervals those that were left by an instance which may come
	// back.
	openWaits map[uint64][]process.Wait
	stays     map[consumerID][]interval
}

type logged struct {
	entry
	outcome string
}

type seenEvent struct {
	*api.Event
	tick int
}

type acceptance struct {
	*api.Request
	key uint64
}

type seenSignal struct {
	key uint64
	// ackedAt is zero until it is acknowledged. From then on, owed has only the waits
	// that have been open since it was sent.
	ackedAt   int
	ackedTime int64
	owed      []waitOf
}

// A signal's key can hold replies on several shards.
type holdOn struct {
	shard *replica
	key   uint64
}

type waitOf struct{ instance, wait uint64 }

func newObserver(t testing.TB) *observer {
	o := &observer{
		cluster: newCluster(t), judging: true, logs: map[*replica][]logged{},
		processOf: map[uint64]string{}, journals: map[uint64][]seenEvent{}, sentAt: map[string]int{}, accepted: map[string]acceptance{},
		held: map[holdOn]bool{}, queuedJobs: map[JobChange]bool{}, signals: map[string]*seenSignal{}, messages: map[uint64]*seenMessage{},
		withheldJobs: map[JobChange]bool{}, inQueue: map[uint64]*api.Request{}, queuedAt: map[string]int64{}, openWaits: map[uint64][]process.Wait{}, stays: map[consumerID][]interval{},
	}
	o.committed = o.observe
	return o
}

// outcome is all that replicas must agree on after a commit. A digest is dear, so only some have one.
func (r *replica) outcome(results []Result, effects *Effects) string {
	var text strings.Builder
	for _, result := range results {
		fmt.Fprintln(&text, result.Code, result.Detail, result.Key, result.Definition.GetKey(), result.Barrier, result.Cost)
	}
	for _, m := range envelopesOf(effects) {
		fmt.Fprintf(&text, "%x\n", marshal(m))
	}
	fmt.Fprintln(&text, effects.Jobs, effects.Released, effects.Cost, r.Pending())
	if r.index%32 == 0 {
		digest, err := r.store.Digest()()
		require.NoError(r.t, err)
		fmt.Fprintln(&text, digest)
	}
	return text.String()
}

func (o *observer) sending(cmd *record.Command) {
	id := cmd.Request.RequestId
	o.sentAt[id] = o.tick
	if op := cmd.Request.GetBroadcast(); op != nil {
		o.signals[id] = new(seenSignal)
		for _, key := range o.instances {
			for _, w := range o.waits(key) {
				if w.Kind == process.SignalWait && w.Name == op.Name && !w.Pending {
					o.signals[id].owed = append(o.signals[id].owed, waitOf{key, w.ID})
				}
			}
		}
	}
}

func (o *observer) waits(key uint64) []*process.Wait {
	if i := o.home(key).instances.Get(key); i != nil {
		return slices.Collect(i.Waits())
	}
	return nil
}

func (o *observer) isOpen(w waitOf) bool {
	return slices.ContainsFunc(o.waits(w.instance), func(open *process.Wait) bool { return open.ID == w.wait })
}

func (o *observer) observe(r *replica, e entry, results []Result, effects *Effects) {
	o.logs[r] = append(o.logs[r], logged{e, r.outcome(results, effects)})
	if !o.judging {
		return
	}
	o.tick++
	o.lastEnvelopes = envelopesOf(effects)
	for _, change := range r.AppendChanges(nil, r.LastChange()) {
		o.readOn(r, change.Instance, e.earliest)
	}
	for n, command := range e.commands {
		var cmd record.Command
		rows.Decode(command, &cmd)
		if cmd.Request != nil && r.Settings().DedupWindow > 0 && !results[n].Ack.GetReferred() && results[n].ExpiredPosition == 0 {
			o.answered(cmd.Request, results[n])
			if cmd.Request.GetPublish() != nil && results[n].Key != 0 {
				o.sawPublication(r, results[n])
			}
		}
	}
	for _, outcome := range effects.Outcomes {
		if req := o.inQueue[outcome.Barrier]; req != nil {
			o.answered(req, outcome)
		}
	}
	o.sawCommit(r, r.Meta.Now)
	for _, result := range results {
		if result.Barrier != 0 && r.BarrierIsPending(result.Barrier) {
			o.held[holdOn{r, result.Barrier}] = true
		}
	}
	for _, key := range effects.Released {
		if !r.BarrierIsPending(key) {
			delete(o.held, holdOn{r, key})
		}
	}
	for _, g := range o.signals {
		if g.key != 0 && g.ackedAt == 0 && !o.held[holdOn{o.home(g.key), g.key}] {
			g.ackedAt = o.tick
			g.ackedTime = o.now
			g.owed = slices.DeleteFunc(g.owed, func(w waitOf) bool { return !o.isOpen(w) })
		}
	}
	for _, change := range effects.Jobs {
		job := JobChange{Type: change.Type, Position: change.Position}
		// A job that was withheld is reported once more as it ends.
		require.True(o.t, change.Queued != o.queuedJobs[job] || o.withheldJobs[job] && !change.Withheld, "%+v changes nothing", change)
		o.withheldJobs[job] = change.Withheld
		o.queuedJobs[job] = change.Queued
	}
}

func (o *observer) readOn(r *replica, key uint64, earliest int64) {
	events := o.journal(key, uint64(len(o.journals[key]))+1)
	defer o.sawWaits(key, events)
	for _, e := range events {
		if e.Version == 1 {
			o.instances = append(o.instances, key)
			o.processOf[key] = r.instances.Get(key).Model.ID
		}
		if e.Type == "TIMER_FIRED" {
			require.LessOrEqual(o.t, e.DueAt, earliest, "a timer of %d fired early", key)
		}
		if e.Type == "TIMER_FIRED" && e.ElementId == "quit" {
			o.checkDeadline(key)
		}
		o.journals[key] = append(o.journals[key], seenEvent{e, o.tick})
		require.Len(o.t, o.journals[key], int(e.Version))
	}
}

func (o *observer) answered(req *api.Request, result Result) {
	if target, _ := req.Target(); target != 0 && result.Provisional {
		o.inQueue[result.Barrier] = req
		if _, known := o.queuedAt[req.RequestId]; !known {
			o.queuedAt[req.RequestId] = o.now
		}
	} else if first, repeat := o.accepted[req.RequestId]; repeat {
		require.Equal(o.t, api.Code_OK, result.Code, "the repeat of %v", req)
		require.Equal(o.t, first.key, result.Key, "the repeat of %v", req)
	} else if isPutOff := req.GetBroadcast() != nil && result.Provisional && result.Key == 0; result.Code == api.Code_OK && !isPutOff {
		o.accepted[req.RequestId] = acceptance{req, result.Key}
	}
	if g := o.signals[req.RequestId]; g != nil {
		g.key = result.Key
	}
}
