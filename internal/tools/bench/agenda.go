package bench

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"github.com/millrace-io/millrace/internal/platform/loop"
)

// A wait of less than leastPunctualWait ends up to a millisecond late, so that a busy generator sends many requests for each time that it wakes.
const leastPunctualWait = 3 * time.Millisecond

var punctualClock = sync.OnceValue(func() *loop.System { return loop.NewSystem(1) })

// onTime is like time.After, whose lateness would count as the latency of an idle cluster.
func onTime(wait time.Duration) <-chan time.Time {
	if wait < leastPunctualWait {
		return time.After(wait)
	}
	due := make(chan time.Time)
	punctualClock().Punctually(wait, func() { close(due) })
	return due
}

// lanes is how many goroutines share work that one might not keep up with.
func lanes() int { return (runtime.GOMAXPROCS(0) + 1) / 2 }

// An agenda runs functions after a wait. Those with the same wait fall due in their order, so a queue does what
// would otherwise take a timer and a goroutine for each.
type agenda struct {
	// queues has a slice of them, one for each lane, for each wait.
	queues sync.Map
}

type agendaQueue struct {
	mu      sync.Mutex
	entries []agendaEntry
	// running says that a goroutine is working through them.
	running bool
}

type agendaEntry struct {
	planned time.Time
	do      func(planned time.Time)
}

// after calls do, which must not block.
func (a *agenda) after(wait time.Duration, do func(planned time.Time)) {
	found, ok := a.queues.Load(wait)
	if !ok {
		found, _ = a.queues.LoadOrStore(wait, make([]agendaQueue, lanes()))
	}
	queues := found.([]agendaQueue)
	q := &queues[rand.N(len(queues))]
	q.mu.Lock()
	defer q.mu.Unlock()
	q.entries = append(q.entries, agendaEntry{time.Now().Add(wait), do})
	if !q.running {
		q.running = true
		go q.run()
	}
}

func (q *agendaQueue) run() {
	for taken := q.take(); len(taken) > 0; taken = q.take() {
		for i, e := range taken {
			if wait := time.Until(e.planned); wait > 0 {
				<-onTime(wait)
			}
			e.do(e.planned)
			taken[i].do = nil
		}
	}
}

func (q *agendaQueue) take() (taken []agendaEntry) {
	q.mu.Lock()
	defer q.mu.Unlock()
	taken, q.entries = q.entries, make([]agendaEntry, 0, len(q.entries))
	q.running = len(taken) > 0
	return taken
}
