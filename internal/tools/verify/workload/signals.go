package workload

import (
	"time"

	"github.com/millrace-io/millrace/internal/platform/nap"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// signalShare is how many of signalStories begin for each of stories, on top of those.
const signalShare = 0.15

// signalStories aim at the two clauses of P3 that chance alone seldom reaches.
var signalStories = []func(*actor){(*actor).signalAfterMessage, (*actor).signalAfterSignal, (*actor).keepVigil}

func (a *actor) signal(name string) { a.write(record.Request{Op: record.Signal, Name: name}) }

// signalAfterMessage has a published message lead an instance to a signal wait.
func (a *actor) signalAfterMessage() {
	r := record.Request{Name: a.fresh("signal"), Box: a.fresh("box")}
	if key := a.start(herald, r); key != 0 {
		a.follow(key, record.MessageWaitOpened)
		a.publish(r.Box, oneOf(a, 0, forever), true)
		a.pounce(key, r.Name)
	}
}

// signalAfterSignal has a signal lead an instance to a wait for one of another name.
func (a *actor) signalAfterSignal() {
	name := a.fresh("signal")
	if key := a.start(relay, record.Request{Name: name}); key != 0 {
		a.signal(name)
		a.pounce(key, name+record.Encore)
	}
}

// pounce relies at once on a wait being open, by signalling it and by looking.
func (a *actor) pounce(key record.Key, name string) {
	a.together(func(a *actor) { a.signal(name) }, func(a *actor) { a.readJournal(key, 1) })
}

// keepVigil spreads listeners over the shards and gives a fault time to strike
// before their signal. They are read once it is overdue, whether or not it has
// been answered, and left waiting if it never comes.
func (a *actor) keepVigil() {
	const listeners = 4
	name := a.fresh("signal")
	var keys []record.Key
	for range listeners {
		if key := a.start(relay, record.Request{Name: name}); key != 0 {
			keys = append(keys, key)
		}
	}
	a.linger(15 * time.Second)
	parts := []func(*actor){func(a *actor) { a.signal(name) }}
	for _, key := range keys {
		parts = append(parts, func(a *actor) {
			nap.For(a.ctx, overdue)
			a.readJournal(key, 1)
		})
	}
	a.together(parts...)
	a.signal(name + record.Encore)
}
