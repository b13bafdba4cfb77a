package workload

import (
	"time"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// callShare is how many of callStories begin for each of stories, on top of those.
const callShare = 0.08

var callStories = []func(*actor){(*actor).delegate, (*actor).delegate, (*actor).cancelCaller, (*actor).leaveIdler}

// startCaller starts an instance whose child or grandchild is one of the callees.
// Its first call is interrupted after the delay, and then it calls again. A timer keeps the child on
// its parent's shard, so a call that is never interrupted has none, and its envelopes cross shards.
func (a *actor) startCaller(delay time.Duration, callees ...string) record.Key {
	r := record.Request{Name: a.prefix + chore, Box: a.fresh("box"), Delay: delay, Callee: a.prefix + oneOf(a, callees...)}
	if delay == forever {
		return a.start(oneOf(a, patientPatron, patientPatron, patientGrandPatron), r)
	}
	return a.start(oneOf(a, patron, patron, grandPatron), r)
}

// delegate has a child's start, result or error race with the timer on its call.
func (a *actor) delegate() {
	delay := oneOf(a, a.millis(0, 30*time.Millisecond), a.millis(0, 300*time.Millisecond), forever)
	if key := a.startCaller(delay, blip, helper, helper, bungler); key != 0 {
		a.follow(key, record.InstanceCompleted)
	}
}

// cancelCaller cancels a parent while the envelope of its call is on the way, or after a fault has had time to strike.
func (a *actor) cancelCaller() {
	if key := a.startCaller(forever, helper, bungler, idler, idler); key != 0 {
		a.linger(oneOf(a, 20*time.Millisecond, 200*time.Millisecond, 10*time.Second))
		a.cancel(key)
	}
}

// leaveIdler has a child that never ends by itself, and so shows whether it is left behind.
// A client may not cancel it, but may finish it.
func (a *actor) leaveIdler() {
	key := a.startCaller(oneOf(a, a.millis(0, 3*time.Second), forever), idler)
	if key == 0 {
		return
	}
	started := a.follow(key, record.ChildStarted)
	if started.Type != record.ChildStarted {
		return
	}
	a.cancel(started.Key)
	a.linger(5 * time.Second)
	a.readInstance(started.Key)
	if a.chance(0.7) {
		a.send(started.Key, true)
	}
}
