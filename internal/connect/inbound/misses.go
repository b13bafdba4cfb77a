package inbound

import (
	"fmt"
	"sync"
	"time"

	"github.com/millrace-io/millrace/internal/connect/health"
)

// missKeptFor is how long after its message would have expired a miss is remembered, in case its version turns out to have instances.
const missKeptFor = time.Minute

// A miss is why an element of an older version does not get an input that has taken effect for others.
type miss struct {
	Route
	why error
}

// Misses are a problem for as long as their version has instances. Refusing the input instead would stop the latest
// version for the sake of one that nothing can mend. It is safe for concurrent use.
type Misses struct {
	Board *health.Board

	mu      sync.Mutex
	byRoute map[string]*missed
}

type missed struct {
	count       int
	first, last string
	why         error
	until       time.Time
}

// Note records that a route has missed an input. Neither that nor the error may have a secret in it.
func (m *Misses) Note(r Route, input string, why error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.byRoute == nil {
		m.byRoute = map[string]*missed{}
	}
	all := m.byRoute[r.String()]
	if all == nil {
		all = &missed{first: input}
		m.byRoute[r.String()] = all
		m.Board.Warn("an older version has missed an input", "of", r.String(), "input", input, "why", why)
	}
	all.count++
	all.last = input
	all.why = why
	all.until = time.Now().Add(r.TimeToLive + missKeptFor)
	if r.IsLive() {
		m.Board.Counter(r.Type, "missed by an older version").Inc()
	}
}

// Problems returns those of the routes.
func (m *Misses) Problems(routes []Route) map[string]error {
	m.mu.Lock()
	defer m.mu.Unlock()
	problems := map[string]error{}
	for _, r := range routes {
		switch all := m.byRoute[r.String()]; {
		case all == nil:
		case r.Standing == InUse:
			problems["the waits of "+r.String()] = fmt.Errorf("they have missed %d inputs that other versions took, from %s to %s: migrate its instances, and send again what they need: %w",
				all.count, all.first, all.last, all.why)
		case time.Now().After(all.until):
			delete(m.byRoute, r.String())
		}
	}
	return problems
}
