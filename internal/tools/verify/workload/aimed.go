package workload

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/millrace-io/millrace/internal/platform/nap"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// aimedStream numbers the stream of choices of the aimed clients. No other client draws
// from it, so the random schedule of a seed is the same with or without this file.
const aimedStream = 100

// AimedClients are the clients' part in the aimed episodes. They run beside the ordinary stories.
// Their methods are for one goroutine. What they leave running is awaited by Finish.
type AimedClients struct {
	*actor
	// watching ends the probes of /readyz.
	watching context.Context
}

// Aim returns the aimed clients, which probe every node's /readyz and deploy new start events until ctx ends.
func (w *Workload) Aim(ctx context.Context) *AimedClients {
	c := &AimedClients{w.numberedActor(aimedStream), ctx}
	for _, n := range w.nodes {
		c.probe(n)
	}
	w.running.Go(func() { w.numberedActor(20).tell(ctx, newStartEventRate, []func(*actor){(*actor).useNewStartEvents}) })
	return c
}

// Welcome also probes the node that has joined.
func (c *AimedClients) Welcome(address string) {
	c.Workload.Welcome(address)
	c.probe(c.nodeAt(address))
}

const probeInterval = 100 * time.Millisecond

func (c *AimedClients) probe(n node) {
	c.working.Go(func() {
		for nap.For(c.watching, probeInterval) {
			if reply := c.exchange(c.watching, n, get("/readyz"), nil); reply.Status > 0 {
				c.log.Write(record.Entry{Probe: &record.Probe{Exchange: reply.Exchange}})
			}
		}
	})
}

// Readiness asks one node's /readyz, and returns its reason if it is not ready.
func (c *AimedClients) Readiness(ctx context.Context, address string) record.Exchange {
	return c.exchange(ctx, c.nodeAt(address), get("/readyz"), nil).Exchange
}

// inBackground runs a story that may outlast its episode.
func (c *AimedClients) inBackground(story func(*actor)) {
	storyActor := c.fork()
	c.running.Go(func() { story(storyActor) })
}

// times runs a story as n actors at once, and waits for them all.
func (a *actor) times(n int, story func(*actor)) {
	a.together(slices.Repeat([]func(*actor){story}, n)...)
}

// insistVia is insist through one node only.
func (a *actor) insistVia(to node, r record.Request) record.Call {
	for {
		if call := a.call(to, r); call.Conclusive() || !nap.For(a.ctx, a.between(50*time.Millisecond, 200*time.Millisecond)) {
			return call
		}
	}
}

// withID gives r its token and always an id, so that it can be repeated.
func (a *actor) withID(r record.Request) record.Request {
	r.ID = a.fresh("id")
	return a.identify(r)
}

// racers is how many instances race their deadline in each of the two waves of an episode.
const racers = 60

// racer returns the start of an instance that waits for a message until due,
// in a receive task with a boundary timer or at an event-based gateway.
func (a *actor) racer(due time.Time) record.Request {
	r := record.Request{Op: record.Start, Process: a.prefix + sentry, Box: a.fresh("box"), Delay: time.Until(due).Truncate(time.Millisecond)}
	if a.chance(0.5) {
		r.Process = a.prefix + fork
		r.Delay = 0
		r.Due = record.At(due.Truncate(time.Millisecond))
	}
	return a.withID(r)
}

// ArmDeadlines starts instances that wait for a message until due. It returns the function that publishes
// those messages through the given nodes, and that starts a second wave, whose waits open during the fault.
// No instance has a business id, so most are on another shard than their correlation key.
//
// A timer can open a wait for those messages, so they stay unknown while any shard is down. Each wave
// therefore has further instances, whose messages need only the shards that they concern.
func (c *AimedClients) ArmDeadlines(due time.Time) (publish func(via []string)) {
	boxes := make(chan string, racers)
	c.times(racers, func(a *actor) {
		r := a.racer(due)
		if call := a.insist(r); call.OK() {
			a.readJournal(call.Key, 1)
			boxes <- r.Box
		}
	})
	close(boxes)
	for range 2 * racers {
		c.inBackground(func(a *actor) { a.publishBefore(due, due.Add(-3*time.Second)) })
	}
	return func(via []string) {
		// Each message goes through all the nodes at once, because only some can reach the shard of its key.
		race := func(a *actor, box string, ttl time.Duration) {
			r := a.withID(record.Request{Op: record.Publish, Name: a.prefix + mail, Box: box, TTL: ttl, Last: true})
			var parts []func(*actor)
			for _, address := range via {
				parts = append(parts, func(a *actor) { a.call(a.nodeAt(address), r) })
			}
			a.together(parts...)
			a.insist(r)
		}
		for box := range boxes {
			c.inBackground(func(a *actor) { race(a, box, oneOf(a, 0, time.Second, forever)) })
		}
		for range racers {
			c.inBackground(func(a *actor) {
				r := a.racer(due)
				if call := a.call(a.nodeAt(oneOf(a, via...)), r); call.OK() {
					race(a, r.Box, forever)
				}
			})
			c.inBackground(func(a *actor) { a.publishBefore(due, time.Now().Add(time.Second)) })
		}
	}
}

// A release is a process that a message or a signal starts, in the revision that is to be deployed next.
type release struct{ record.Request }

func (a *actor) newRelease(op record.Op) release {
	r := record.Request{Op: record.Deploy, Process: a.fresh(announced), Revision: 1}
	if op == record.Signal {
		r.Name = a.fresh("bugle")
	} else {
		r.Message = a.fresh("invitation")
	}
	return release{r}
}

func (r release) deploy(a *actor, via node) {
	r.Token = a.fresh("t")
	a.insistVia(via, r.Request)
}

// trigger returns a new message or signal that starts the process.
func (r release) trigger(a *actor) record.Request {
	if r.Name != "" {
		return a.withID(record.Request{Op: record.Signal, Name: r.Name})
	}
	return a.withID(record.Request{Op: record.Publish, Name: r.Message, Box: oneOf(a, "", a.fresh("box")), TTL: oneOf(a, 0, forever)})
}

// PrepareDeployments deploys the first revisions of two processes. It returns the function that,
// once a node is paused or cut off, deploys their second revisions and two new processes through
// a healthy node, and then sends what starts them, and searches for them, through the stale one.
func (c *AimedClients) PrepareDeployments() (deploy func(healthy, stale string)) {
	releases := []release{c.newRelease(record.Publish), c.newRelease(record.Signal)}
	for i := range releases {
		releases[i].deploy(c.actor, c.anyNode())
		releases[i].Revision++
	}
	releases = append(releases, c.newRelease(record.Publish), c.newRelease(record.Signal))
	return func(healthy, stale string) {
		var deployments []func(*actor)
		for _, r := range releases {
			deployments = append(deployments, func(a *actor) {
				r.deploy(a, a.nodeAt(healthy))
				a.searchDefinitions(a.nodeAt(healthy), r.Process)
			})
		}
		c.together(deployments...)
		const triggers = 6
		for _, r := range releases {
			for range triggers {
				c.inBackground(func(a *actor) { a.searchDefinitions(a.nodeAt(stale), r.Process) })
				c.inBackground(func(a *actor) {
					trigger := r.trigger(a)
					a.insistVia(a.nodeAt(stale), trigger)
					a.insistVia(a.nodeAt(healthy), trigger)
					a.searchDefinitions(a.anyNode(), r.Process)
				})
			}
		}
	}
}

func (a *actor) searchDefinitions(via node, process string) {
	var answer struct {
		Items         []struct{ Version int }
		Position      string
		MissingShards []int
	}
	reply := a.exchange(a.ctx, via, post("/v2/process-definitions/search", object{"filter": object{"processDefinitionId": process}}), &answer)
	if !reply.OK() {
		return
	}
	search := record.DefinitionSearch{Exchange: reply.Exchange, Process: process, Position: answer.Position, Missing: answer.MissingShards}
	for _, item := range answer.Items {
		search.Version = max(search.Version, item.Version)
	}
	a.log.Write(record.Entry{Definitions: &search})
}

// RepeatExpiredMessages lets messages expire with no receiver and publishes them again under their ids.
// An instance begins to wait before the repeat, within the renewed life or after it. It would take
// a second copy too, and further repeats offer it one.
func (c *AimedClients) RepeatExpiredMessages() {
	const messages = 30
	c.times(messages, func(a *actor) {
		r := a.withID(record.Request{Op: record.Publish, Name: a.prefix + mail, Box: a.fresh("box"), TTL: oneOf(a, 0, time.Second)})
		outlive := func() { nap.For(a.ctx, r.TTL+500*time.Millisecond) }
		wait := func() {
			if call := a.insist(a.withID(record.Request{Op: record.Start, Process: a.prefix + inbox, Box: r.Box})); call.OK() {
				a.readJournal(call.Key, 1)
			}
		}
		repeat := func() { a.insist(r) }
		a.insist(r)
		outlive()
		for _, step := range oneOf(a, []func(){wait, repeat, outlive, repeat}, []func(){repeat, wait}, []func(){repeat, outlive, wait}) {
			step()
		}
	})
}

// The messages of a busy key come several times faster than one round trip between shards for each would allow.
const (
	busyKeyRate     = 400
	busyKeyMessages = 2000
	busyKeyTTL      = 2 * time.Second
)

// PublishOnBusyKey sends a stream of messages to an instance that does nothing but wait for them,
// on another shard than their key.
func (c *AimedClients) PublishOnBusyKey() {
	message := func(a *actor, box string) record.Request {
		return a.withID(record.Request{Op: record.Publish, Name: a.prefix + mail, Box: box, TTL: busyKeyTTL})
	}
	const tries = 20
	var box string
	for range tries {
		box = c.fresh("busy")
		instance := c.insist(c.withID(record.Request{Op: record.Start, Process: c.prefix + inbox, Box: box}))
		c.readJournal(instance.Key, 1)
		first := c.insist(message(c.actor, box))
		if c.shardOf(first.Key) != c.shardOf(instance.Key) {
			break
		}
	}
	var senders sync.WaitGroup
	began := time.Now()
	for i := range busyKeyMessages {
		nap.For(c.ctx, time.Until(began.Add(time.Duration(i)*time.Second/busyKeyRate)))
		sender := c.fork()
		senders.Go(func() { sender.call(sender.anyNode(), message(sender, box)) })
	}
	senders.Wait()
	nap.For(c.ctx, busyKeyTTL)
}

func (w *Workload) shardOf(key record.Key) int {
	for _, s := range w.Layout().Shards {
		if s.FirstKey <= key && key <= s.LastKey {
			return s.ID
		}
	}
	return 0
}

// RepeatStartsUnderOverload stores some starts, and repeats them for as long as a flood lasts.
// Other starts are sent several times at once. They open a signal wait, so one copy can be shed
// while another is stored but not yet acknowledged.
func (c *AimedClients) RepeatStartsUnderOverload() {
	const stored, twinSenders = 40, 10
	flooding, floodOver := context.WithCancel(c.ctx)
	var ready, repeaters sync.WaitGroup
	ready.Add(stored)
	for range stored {
		a := c.fork()
		repeaters.Go(func() {
			r := a.withID(record.Request{Op: record.Start, Process: a.prefix + blip})
			a.insist(r)
			ready.Done()
			for nap.For(flooding, a.between(5*time.Millisecond, 30*time.Millisecond)) {
				a.call(a.anyNode(), r)
			}
		})
	}
	ready.Wait()
	for range twinSenders {
		a := c.fork()
		repeaters.Go(func() {
			for nap.For(flooding, a.between(5*time.Millisecond, 30*time.Millisecond)) {
				r := a.withID(record.Request{Op: record.Start, Process: a.prefix + relay, Name: a.fresh("signal")})
				a.times(len(*a.endpoints.Load()), func(a *actor) { a.call(a.anyNode(), r) })
			}
		})
	}
	fault := record.Fault{From: record.Now().UTC(), Kind: record.Flood, Note: fmt.Sprint("with ", stored, " stored starts repeated")}
	fault.Effect = c.flood()
	floodOver()
	repeaters.Wait()
	fault.Until = record.Now().UTC()
	c.log.Write(record.Entry{Fault: &fault})
}
