package workload

import (
	"time"

	"github.com/millrace-io/millrace/internal/platform/nap"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// startRate is how many of startStories begin each second. It does not grow with the
// others' rate, since their signals have fixed names and their timers need deployments.
const startRate = 1.2

var startStories = []func(*actor){(*actor).windClock, (*actor).soundReveille, (*actor).soundReveille, (*actor).throwFanfare}

const (
	// The turns of a cycle fit into the quiet period at the end of a run.
	cyclePeriod = 800 * time.Millisecond
	turns       = 5
	// manyTurns outlast the 5 s within which a cycle must be replaced.
	manyTurns = 20
)

// windClock deploys a process that starts by a cycle, and may replace it while that runs.
func (a *actor) windClock() {
	process := a.fresh(chime)
	revision := func(n, turns int) record.Request {
		first := record.At(record.Now().Add(a.between(0, 2*time.Second)).UTC().Truncate(time.Millisecond))
		return record.Request{Op: record.Deploy, Token: a.fresh("t"), Process: process, Revision: n, Due: first, Delay: cyclePeriod, Turns: turns}
	}
	if a.chance(0.6) {
		a.insist(revision(1, turns))
		return
	}
	// A call of unknown outcome could take effect after the replacement, and undo it.
	if a.call(a.anyNode(), revision(1, manyTurns)).OK() {
		a.linger(5 * time.Second)
		a.insist(revision(2, turns))
	} else {
		nap.For(a.ctx, manyTurns*cyclePeriod) // The audit needs it to have run down.
	}
}

// soundReveille starts two processes by a signal, and relies at once on their being there.
func (a *actor) soundReveille() {
	a.signal(a.prefix + reveille)
	a.count(oneOf(a, riser, copyRiser))
}

func (a *actor) throwFanfare() { a.start(trumpeter, record.Request{}) }

// newStartEventRate is how often each second useNewStartEvents begins, so that most faults see a few deployments.
const newStartEventRate = 0.5

// useNewStartEvents deploys a process with a message and a signal start event, and at once sends both
// through every node. That includes a node which is paused or cut off, and so has missed the deployment.
func (a *actor) useNewStartEvents() {
	process := a.fresh(newcomer)
	if !a.insist(record.Request{Op: record.Deploy, Token: a.fresh("t"), Process: process, Name: process}).OK() {
		return
	}
	var sends []func(*actor)
	for _, to := range *a.endpoints.Load() {
		message := record.Request{Op: record.Publish, Name: process + summons, Box: a.fresh("box"), TTL: forever}
		for _, r := range []record.Request{message, {Op: record.Signal, Name: process}} {
			sends = append(sends, func(a *actor) { a.call(to, a.identify(r)) })
		}
	}
	a.together(sends...)
}
