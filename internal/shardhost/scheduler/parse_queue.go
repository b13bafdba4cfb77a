package scheduler

import (
	"cmp"
	"runtime"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/model/parsed"
	"github.com/millrace-io/millrace/internal/shardhost/admission"
	"github.com/millrace-io/millrace/internal/shardhost/term"
)

const (
	// delayPerWork is about ten times as long as a unit of work takes. A model lets smaller ones pass for so long.
	delayPerWork = 100 * time.Nanosecond
	// keepParsedFor is how long a model waits for a batch to take it along.
	keepParsedFor = 2 * time.Second
)

// A parseQueue parses the models at which the leader's batches, commands and reads have stopped, one at a time and off the
// apply loop. shard/instances/model.go has the protocol.
type parseQueue struct {
	*term.Term
	timers     *Scheduler
	classifier *admission.Classifier
	parsers    *Parsers
	// awaited has the model of each flow that has stopped, until a batch has taken it along.
	awaited map[flow.ID]*awaitedModel
	// queued has those that have not begun, and running says that one has.
	queued  []*awaitedModel
	running bool
	// taken counts the models that each flow's batches have taken along.
	taken map[flow.ID]int
	// forCalls has the models that commands and reads wait for, and waitingBytes is what those hold; see parse_waiters.go.
	forCalls     []*awaitedModel
	waitingBytes int
}

type awaitedModel struct {
	flow       flow.ID
	definition uint64
	turn       time.Duration
	done       bool
	model      parsed.Model
	waiters    []ModelWaiter
}

// request is told that a batch of a flow has stopped at a definition.
func (q *parseQueue) request(id flow.ID, definition uint64) {
	if q.awaited[id] != nil {
		return
	}
	q.awaited[id] = q.enqueue(definition)
	q.awaited[id].flow = id
}

func (q *parseQueue) enqueue(definition uint64) *awaitedModel {
	turn := q.Runtime.Now() + time.Duration(q.Shard.CostOfParse(definition))*delayPerWork
	awaited := &awaitedModel{definition: definition, turn: turn}
	q.queued = append(q.queued, awaited)
	q.After(0, q.runNext) // An entry is being applied.
	return awaited
}

func (q *parseQueue) runNext() {
	if q.running || len(q.queued) == 0 {
		return
	}
	slices.SortStableFunc(q.queued, func(a, b *awaitedModel) int { return cmp.Compare(a.turn, b.turn) })
	next := q.queued[0]
	q.queued = slices.Delete(q.queued, 0, 1)
	q.running = true
	q.run(next)
}

func (q *parseQueue) run(awaited *awaitedModel) {
	parse := q.Shard.PrepareParse(awaited.definition)
	work := flow.Work(q.Shard.CostOfParse(awaited.definition))
	q.parsers.post(func() {
		model := parse()
		if q.OnWork != nil {
			q.OnWork(work)
		}
		q.After(0, func() { q.finish(awaited, model) })
	})
}

func (q *parseQueue) finish(awaited *awaitedModel, model parsed.Model) {
	awaited.model = model
	awaited.done = true
	q.running = false
	q.runNext()
	q.wake(awaited)
	q.timers.poll()
	// The flow may have nothing left to do.
	q.After(keepParsedFor, func() {
		if q.awaited[awaited.flow] == awaited {
			delete(q.awaited, awaited.flow)
		}
	})
}

// holdsUp reports whether a flow's model is not parsed yet.
func (q *parseQueue) holdsUp(id flow.ID) bool { return q.awaited[id] != nil && !q.awaited[id].done }

// take returns the definition that has been parsed for a flow, or zero. It stays in memory until release is called.
func (q *parseQueue) take(id flow.ID) (definition uint64, release func()) {
	awaited := q.awaited[id]
	if awaited == nil {
		return 0, func() {}
	}
	delete(q.awaited, id)
	q.taken[id]++
	return awaited.definition, awaited.release
}

func (a *awaitedModel) release() { runtime.KeepAlive(a.model) }

// isTurnOfPauses reports whether the batch that has just taken a model should serve its paused instances first. They need
// two such batches in a row: one that stops at their model, and one that brings it.
func (q *parseQueue) isTurnOfPauses(id flow.ID) bool {
	return q.taken[id]%pausedFirstEvery >= pausedFirstEvery-2
}
