package shardhost

import (
	"slices"

	"github.com/millrace-io/millrace/internal/platform/fair"
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

// The calls that wait for models hold about maxWaitingBytes at most. Each counts for waiterOverhead beyond its body.
const maxWaitingBytes, waiterOverhead = 2 << 20, 1 << 10

// A modelWaiter is a command or a read that waits for a parse. Exactly one of its functions is called.
type modelWaiter struct {
	bytes int
	// goOn is told that the model is in memory, where it stays until release is called.
	goOn func(release func())
	drop func(fair.Reason)
}

// await has a model parsed for a call.
func (q *parseQueue) await(model uint64, w modelWaiter) {
	switch {
	case q.Ended():
		w.drop(fair.Closed)
	case q.parsers == nil:
		w.goOn(func() {})
	case q.waitingBytes > maxWaitingBytes:
		w.drop(fair.Full)
	default:
		at := slices.IndexFunc(q.forCalls, func(a *awaitedModel) bool { return a.definition == model })
		if at < 0 {
			at = len(q.forCalls)
			q.forCalls = append(q.forCalls, q.enqueue(model))
		}
		q.forCalls[at].waiters = append(q.forCalls[at].waiters, w)
		q.waitingBytes += w.bytes + waiterOverhead
	}
}

// wake lets the calls go on that have waited for a model.
func (q *parseQueue) wake(awaited *awaitedModel) {
	q.forCalls = slices.DeleteFunc(q.forCalls, func(a *awaitedModel) bool { return a == awaited })
	for _, w := range awaited.waiters {
		q.waitingBytes -= w.bytes + waiterOverhead
		w.goOn(awaited.release)
	}
	awaited.waiters = nil
}

func (q *parseQueue) end() {
	for _, awaited := range q.forCalls {
		for _, w := range awaited.waiters {
			w.drop(fair.Closed)
		}
	}
}

// loggingAgain takes the place of the reply to a command that has stopped at a model. The command is logged again
// once that is parsed. If it cannot wait, its sender is told to repeat it.
func (q *parseQueue) loggingAgain(model uint64, command []byte, reply replica.Reply) replica.Reply {
	again := slices.Concat(command, wire.Marshal(&record.Command{Parsed: model}))
	return func(notYet *wire.Reply) {
		q.await(model, modelWaiter{
			bytes: len(again),
			drop:  func(fair.Reason) { reply(notYet) },
			goOn: func(release func()) {
				q.Env.Propose(q.classifier.Classify(again), again, func(r *wire.Reply) {
					release()
					reply(r)
				})
			},
		})
	}
}
