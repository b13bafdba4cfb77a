package workload

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/platform/nap"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// forever outlasts any run, but not a huge step of a clock.
const forever = 20 * time.Hour

// overdue is just past the 5 s that a signal has.
const overdue = 5100 * time.Millisecond

// stories are drawn with equal odds. They judge nothing: they only steer the
// engine into the corners where the record can prove it wrong. An instance left
// waiting is deliberate, since only an open wait shows that a message was lost.
var stories = []func(*actor){
	(*actor).runErrand, (*actor).runErrand,
	(*actor).cancelErrand,
	(*actor).contendForBusinessID,
	(*actor).raceTimer, (*actor).raceTimer,
	(*actor).writeLetters,
	(*actor).raceExpiry,
	(*actor).leaveMessage,
	(*actor).sendDirectly,
	(*actor).summon,
	(*actor).broadcast, (*actor).broadcast,
	(*actor).repeatOldRequest,
}

// start returns zero unless the start was acknowledged.
func (a *actor) start(process string, r record.Request) record.Key {
	r.Op = record.Start
	r.Process = a.prefix + process
	if call := a.write(r); call.OK() {
		return call.Key
	}
	return 0
}

func (a *actor) publish(box string, ttl time.Duration, last bool) {
	a.write(record.Request{Op: record.Publish, Name: a.prefix + mail, Box: box, TTL: ttl, Last: last})
}

func (a *actor) send(key record.Key, last bool) {
	a.write(record.Request{Op: record.Send, Target: key, Name: a.prefix + mail, Last: last})
}

func (a *actor) cancel(key record.Key) { a.write(record.Request{Op: record.Cancel, Target: key}) }

// finish ends an instance that is waiting for a message, one way or the other.
func (a *actor) finish(key record.Key) {
	if a.chance(0.5) {
		a.cancel(key)
	} else {
		a.send(key, true)
	}
}

func (a *actor) errand() record.Request {
	return record.Request{Name: a.prefix + oneOf(a, chore, chore, soloChore), Delay: a.millis(0, 2*time.Second)}
}

func (a *actor) runErrand() {
	r := a.errand()
	if a.chance(0.7) {
		r.BusinessID = fmt.Sprintf("parcel-%09d", a.parcels.Add(1))
	}
	if r.BusinessID != "" && a.chance(0.1) {
		// One id in two scopes is two requests.
		r.ID = a.fresh("id")
		a.start(blip, record.Request{ID: r.ID})
	}
	if key := a.start(errand, r); key != 0 {
		a.follow(key, record.InstanceCompleted)
	}
}

func (a *actor) cancelErrand() {
	if key := a.start(errand, a.errand()); key != 0 {
		a.linger(time.Second)
		a.cancel(key)
		a.readInstance(key)
	}
}

func (a *actor) contendForBusinessID() {
	r := record.Request{BusinessID: a.fresh("contended"), Box: a.fresh("box"), Delay: forever}
	contend := func(a *actor) {
		for range 2 {
			a.linger(20 * time.Millisecond)
			if key := a.start(sentry, r); key != 0 {
				a.linger(20 * time.Millisecond)
				a.finish(key)
			}
		}
	}
	a.together(contend, contend, contend)
}

// raceTimer ends an instance at about the time when its timer would.
func (a *actor) raceTimer() {
	delay := a.millis(100*time.Millisecond, 3*time.Second)
	process := sentry
	r := record.Request{Box: a.fresh("box"), Delay: delay}
	if a.chance(0.5) {
		process = fork
		r.Delay = 0
		r.Due = record.At(record.Now().Add(delay).UTC().Truncate(time.Millisecond))
	}
	key := a.start(process, r)
	if key == 0 {
		return
	}
	a.together(func(a *actor) { a.follow(key, record.InstanceCompleted) }, func(a *actor) {
		if a.chance(0.5) {
			nap.For(a.ctx, delay+a.between(-60*time.Millisecond, 20*time.Millisecond))
			a.finish(key)
		}
	})
}

// writeLetters publishes a series under one key, to two processes whose
// instances begin to wait before, during or after it.
func (a *actor) writeLetters() {
	box := a.fresh("box")
	open := func(process string) func(*actor) {
		return func(a *actor) {
			a.linger(60 * time.Millisecond)
			if key := a.start(process, record.Request{Box: box}); key != 0 {
				a.follow(key, record.MessageReceived)
			}
		}
	}
	write := func(a *actor) {
		a.linger(30 * time.Millisecond)
		for i := range 4 {
			a.publish(box, forever, i == 3)
		}
	}
	parts := []func(*actor){write, open(inbox), open(copyInbox)}
	if a.chance(0.3) {
		parts = append(parts, open(inbox))
	}
	a.together(parts...)
}

// raceExpiry opens a wait just before a message is published, within its time
// to live, or after that.
func (a *actor) raceExpiry() {
	box := a.fresh("box")
	open := func() {
		if key := a.start(inbox, record.Request{Box: box}); key != 0 {
			a.readJournal(key, 1)
		}
	}
	if a.chance(0.5) {
		open()
		a.publish(box, oneOf(a, 0, 0, 20*time.Millisecond), true)
		return
	}
	a.publish(box, 300*time.Millisecond, true)
	a.linger(900 * time.Millisecond)
	open()
}

// leaveMessage has two instances wait for one message, and one of them leave
// while it is on its way.
func (a *actor) leaveMessage() {
	r := record.Request{Box: a.fresh("box"), Delay: forever}
	receivers := []record.Key{a.start(sentry, r), a.start(sentry, r)}
	if slices.Contains(receivers, 0) {
		return
	}
	for _, key := range receivers {
		a.readJournal(key, 1)
	}
	a.together(
		func(a *actor) { a.publish(r.Box, oneOf(a, 0, forever), true) },
		func(a *actor) {
			a.linger(4 * time.Millisecond)
			a.cancel(oneOf(a, receivers[0], receivers[0], receivers[1]))
		})
}

// sendDirectly sends messages before their catch is reached, and one too many.
func (a *actor) sendDirectly() {
	key := a.start(lateInbox, record.Request{Box: a.fresh("box"), Delay: a.millis(0, 300*time.Millisecond)})
	if key == 0 {
		return
	}
	for i := range 3 {
		a.send(key, i == 2)
		a.readJournal(key, 1)
		a.linger(100 * time.Millisecond)
	}
	a.follow(key, record.InstanceCompleted)
	a.send(key, true)
}

// summon starts instances by message, several under one correlation key.
func (a *actor) summon() {
	r := record.Request{Op: record.Publish, Name: a.prefix + summons, Box: a.fresh("box"), TTL: forever}
	publish := func(a *actor) {
		a.linger(50 * time.Millisecond)
		a.write(r)
	}
	a.together(slices.Repeat([]func(*actor){publish}, 1+a.random.IntN(3))...)
}

// broadcast has listeners of each shape come and go around a few signals. The
// name is either new, so that no shard has had a subscriber, or shared with the
// stories that run at about the same time.
func (a *actor) broadcast() {
	name := a.fresh("signal")
	if a.chance(0.4) {
		name = fmt.Sprint(a.prefix, "shared-", a.broadcasts.Add(1)/4)
	}
	listeners := map[record.Key]string{}
	for range 3 {
		process := oneOf(a, echo, detour, porter, bystander)
		if key := a.start(process, record.Request{Name: name, Box: a.fresh("box")}); key != 0 {
			listeners[key] = process
		}
		if a.chance(0.7) {
			a.signal(name)
		}
		for _, key := range slices.Sorted(maps.Keys(listeners)) {
			if listeners[key] == porter {
				a.send(key, false)
			}
			if a.chance(0.3) {
				a.readJournal(key, 1)
			}
		}
	}
	a.signal(name)
	if a.chance(0.2) {
		a.start(echo, record.Request{Name: name})
	}
	if a.chance(0.4) {
		// A read this late proves a delivery to be overdue without the engine's clock,
		// and a signal this late may meet a shard that has died under its listeners.
		nap.For(a.ctx, overdue)
		for key := range listeners {
			a.readJournal(key, 1)
		}
		a.signal(name)
	}
	for key, process := range listeners {
		if process == bystander {
			a.finish(key)
		} else {
			a.cancel(key)
		}
	}
}

func (a *actor) repeatOldRequest() {
	for range 4 {
		if r, ok := a.takeOldRequest(); ok {
			a.insist(r)
		}
	}
}

func (a *actor) takeOldRequest() (r record.Request, ok bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	last := len(a.toRepeat) - 1
	if last < 0 {
		return r, false
	}
	i := a.random.IntN(last + 1)
	r = a.toRepeat[i]
	a.toRepeat[i] = a.toRepeat[last]
	a.toRepeat = a.toRepeat[:last]
	return r, true
}

// redeploy deploys a new revision, or a process that no node has heard of, and
// at once starts it through every node.
func (a *actor) redeploy(revision int) {
	process := a.prefix + revised
	if a.chance(0.3) {
		process = a.fresh(revised)
	}
	if !a.insist(record.Request{Op: record.Deploy, Token: a.fresh("t"), Process: process, Revision: revision}).OK() {
		return
	}
	for _, to := range *a.endpoints.Load() {
		starter := a.fork()
		a.running.Go(func() {
			starter.call(to, starter.identify(record.Request{Op: record.Start, Process: process, Delay: 3 * time.Second}))
		})
	}
}
