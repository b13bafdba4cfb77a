package scheduler

import (
	"slices"

	"github.com/millrace-io/millrace/internal/platform/fair"
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

// The calls that wait for models hold about maxWaitingBytes at most. Each counts for waiterOverhead beyond its body.
const maxWaitingBytes, waiterOverhead = 2 << 20, 1 << 10

// A ModelWaiter is a command or a read that waits for a parse. Exactly one of its functions is called.
type ModelWaiter struct {
	Bytes int
	// GoOn is told that the model is in memory, where it stays until release is called.
	GoOn func(release func())
	Drop func(fair.Reason)
}

// AwaitModel has a model parsed for a call.
func (t *Scheduler) AwaitModel(model uint64, w ModelWaiter) {
	q := &t.parses
	switch {
	case q.Ended():
		w.Drop(fair.Closed)
	case q.parsers == nil:
		w.GoOn(func() {})
	case q.waitingBytes > maxWaitingBytes:
		w.Drop(fair.Full)
	default:
		at := slices.IndexFunc(q.forCalls, func(a *awaitedModel) bool { return a.definition == model })
		if at < 0 {
			at = len(q.forCalls)
			q.forCalls = append(q.forCalls, q.enqueue(model))
		}
		q.forCalls[at].waiters = append(q.forCalls[at].waiters, w)
		q.waitingBytes += w.Bytes + waiterOverhead
	}
}

// wake lets the calls go on that have waited for a model.
func (q *parseQueue) wake(awaited *awaitedModel) {
	q.forCalls = slices.DeleteFunc(q.forCalls, func(a *awaitedModel) bool { return a == awaited })
	for _, w := range awaited.waiters {
		q.waitingBytes -= w.Bytes + waiterOverhead
		w.GoOn(awaited.release)
	}
	awaited.waiters = nil
}

// DropModelWaiters tells the calls that wait for models that the term has ended.
func (t *Scheduler) DropModelWaiters() {
	for _, awaited := range t.parses.forCalls {
		for _, w := range awaited.waiters {
			w.Drop(fair.Closed)
		}
	}
}

// LoggingAgain takes the place of the reply to a command that has stopped at a model. The command is logged again
// once that is parsed. If it cannot wait, its sender is told to repeat it.
func (t *Scheduler) LoggingAgain(model uint64, command []byte, reply replica.Reply) replica.Reply {
	q := &t.parses
	again := slices.Concat(command, wire.Marshal(&record.Command{Parsed: model}))
	return func(notYet *wire.Reply) {
		t.AwaitModel(model, ModelWaiter{
			Bytes: len(again),
			Drop:  func(fair.Reason) { reply(notYet) },
			GoOn: func(release func()) {
				q.Env.Propose(q.classifier.Classify(again), again, func(r *wire.Reply) {
					release()
					reply(r)
				})
			},
		})
	}
}
