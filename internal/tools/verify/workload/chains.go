package workload

import (
	"time"

	"github.com/millrace-io/millrace/internal/platform/nap"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// messageShare is how many of messageStories begin for each of stories, on top of those.
// messageStream numbers their stream of choices.
const messageShare, messageStream = 0.15, 8

// messageStories aim at the clauses of P2 that depend on when a publication is acknowledged, and on what its status says.
var messageStories = []func(*actor){
	(*actor).sendChain, (*actor).sendChain,
	(*actor).repairBesideMessages, (*actor).repairBesideMessages,
	(*actor).watchExpiry,
	(*actor).publishAtDeadline,
}

// sendChain sends two messages and a signal, each as soon as the one before is acknowledged. None has any
// time to live, so each needs its wait to be open. The first wait is opened by the start, by a timer or by a job's result.
func (a *actor) sendChain() {
	process := oneOf(a, convoy, lateConvoy, busyConvoy)
	r := record.Request{Name: a.fresh("signal"), Box: a.fresh("box"), Delay: a.millis(0, 100*time.Millisecond)}
	key := a.start(process, r)
	if key == 0 || process != convoy && a.follow(key, record.MessageWaitOpened).Type != record.MessageWaitOpened {
		return
	}
	first := mail
	if process == busyConvoy {
		first = record.Prelude
	}
	for _, name := range []string{first, record.Sequel} {
		if !a.write(record.Request{Op: record.Publish, Name: a.prefix + name, Box: r.Box}).OK() {
			return
		}
	}
	a.pounce(key, r.Name)
}

// repairBesideMessages has an operator restart an instance's wait, and move it to another process,
// while messages come. It waits throughout, so it must take each of them once.
func (a *actor) repairBesideMessages() {
	box := a.fresh("box")
	key := a.start(ward, record.Request{Box: box})
	if key == 0 {
		return
	}
	repair := func(op record.Op) func(*actor) {
		return func(a *actor) {
			a.linger(30 * time.Millisecond)
			a.write(record.Request{Op: op, Target: key, Process: a.prefix + copyWard})
		}
	}
	a.together(repair(record.Modify), repair(record.Migrate), func(a *actor) {
		ttl := oneOf(a, 0, 0, forever)
		for i := range 4 {
			a.publish(box, ttl, i == 3)
		}
	})
}

// repairBody restarts the receive task of a mailLoop, or migrates it.
func (w *Workload) repairBody(r record.Request) object {
	if r.Op == record.Modify {
		task := []object{{"elementId": "receive"}}
		return object{"activateInstructions": task, "terminateInstructions": task}
	}
	return object{
		"targetProcessDefinitionKey": w.definitions[r.Process],
		"mappingInstructions":        []object{{"sourceElementId": "receive", "targetElementId": "receive"}},
	}
}

// watchExpiry reads the status of a message whose time to live ends just as a timer opens its wait.
func (a *actor) watchExpiry() {
	opens := time.Now().Add(300 * time.Millisecond)
	expires := opens.Add(a.between(-20*time.Millisecond, 40*time.Millisecond))
	if message := a.publishAhead(opens, expires); message != 0 {
		nap.For(a.ctx, time.Until(expires))
		for range 4 {
			a.readStatus(a.anyNode(), subject{record.Publish, message})
			a.linger(20 * time.Millisecond)
		}
	}
}

// publishAhead publishes a message for a wait that a timer is going to open. It returns zero unless that was acknowledged.
func (a *actor) publishAhead(opens, expires time.Time) record.Key {
	remaining := func(until time.Time) time.Duration { return max(0, time.Until(until).Truncate(time.Millisecond)) }
	box := a.fresh("box")
	a.start(lateInbox, record.Request{Box: box, Delay: remaining(opens)})
	return a.write(record.Request{Op: record.Publish, Name: a.prefix + mail, Box: box, TTL: remaining(expires), Last: true}).Key
}

// publishAtDeadline publishes a message just before its wait's timer is due, or just after.
func (a *actor) publishAtDeadline() {
	due := time.Now().Add(a.between(100*time.Millisecond, 2*time.Second))
	a.publishBefore(due, due.Add(a.between(-60*time.Millisecond, 10*time.Millisecond)))
}

// publishBefore starts an instance that waits until due, and publishes its message at a given moment.
// It does not wait for the start, which stays unknown while the shard of the key cannot hear of the wait.
func (a *actor) publishBefore(due, moment time.Time) {
	r := record.Request{Box: a.fresh("box"), Due: record.At(due.Truncate(time.Millisecond))}
	a.together(func(a *actor) { a.start(oneOf(a, sally, record.Instructed), r) }, func(a *actor) {
		nap.For(a.ctx, time.Until(moment))
		a.write(record.Request{Op: record.Publish, Name: a.prefix + record.Prelude, Box: r.Box, TTL: forever})
	})
}

// SendChains tells many of the stories about chains and repairs, a few at a time.
func (c *AimedClients) SendChains() {
	const senders, rounds = 16, 8
	c.times(senders, func(a *actor) {
		for range rounds {
			oneOf(a, (*actor).sendChain, (*actor).sendChain, (*actor).repairBesideMessages)(a)
		}
	})
}

// ArmExpiries publishes messages that expire a second after timers have opened their waits. It returns the
// function that reads their statuses through the given nodes, once that second is over.
func (c *AimedClients) ArmExpiries(opens time.Time) (read func(via []string)) {
	expires := opens.Add(time.Second)
	messages := make(chan record.Key, racers)
	c.times(racers, func(a *actor) {
		if key := a.publishAhead(opens, expires); key != 0 {
			messages <- key
		}
	})
	close(messages)
	return func(via []string) {
		nap.For(c.ctx, time.Until(expires)+500*time.Millisecond)
		for key := range messages {
			for _, address := range via {
				c.inBackground(func(a *actor) { a.readStatus(a.nodeAt(address), subject{record.Publish, key}) })
			}
		}
	}
}
