package connect

import (
	"fmt"
	"sync"
	"time"

	"github.com/millrace-io/millrace/internal/connect/health"
	"github.com/millrace-io/millrace/internal/connect/inbound"
)

// missKeptFor is how long after its message would have expired a miss is remembered, in case its version turns out to have instances.
const missKeptFor = time.Minute

// misses are a problem for as long as their version has instances. Refusing the input instead would stop the latest
// version for the sake of one that nothing can mend. It is safe for concurrent use.
type misses struct {
	board *health.Board

	mu      sync.Mutex
	byRoute map[string]*missed
}

type missed struct {
	count       int
	first, last string
	why         error
	until       time.Time
}

// note records that a route has missed an input. Neither that nor the error may have a secret in it.
func (m *misses) note(r inbound.Route, input string, why error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.byRoute == nil {
		m.byRoute = map[string]*missed{}
	}
	all := m.byRoute[r.String()]
	if all == nil {
		all = &missed{first: input}
		m.byRoute[r.String()] = all
		m.board.Warn("an older version has missed an input", "of", r.String(), "input", input, "why", why)
	}
	all.count++
	all.last = input
	all.why = why
	all.until = time.Now().Add(r.TimeToLive + missKeptFor)
	if r.IsLive() {
		m.board.Counter(r.Type, "missed by an older version").Inc()
	}
}

// problems returns those of the routes.
func (m *misses) problems(routes []inbound.Route) map[string]error {
	m.mu.Lock()
	defer m.mu.Unlock()
	problems := map[string]error{}
	for _, r := range routes {
		switch all := m.byRoute[r.String()]; {
		case all == nil:
		case r.Standing == inbound.InUse:
			problems["the waits of "+r.String()] = fmt.Errorf("they have missed %d inputs that other versions took, from %s to %s: migrate its instances, and send again what they need: %w",
				all.count, all.first, all.last, all.why)
		case time.Now().After(all.until):
			delete(m.byRoute, r.String())
		}
	}
	return problems
}
