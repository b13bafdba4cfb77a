package dispatch

import (
	"slices"
	"time"
)

// On a busy node, there is often an instant at which all polls are being served. If its jobs left then, other nodes' polls would
// be away fetching them, and their jobs would leave too. So a node keeps its own shards' hints while polls keep coming to it.
// See journal/2027-01-10-steering.md.
const (
	// steadyPolls in a tick let a node expect more in the next.
	steadyPolls = 3
	// keepFor is how long a shard may have free jobs before other nodes hear of them all the same.
	keepFor = 2 * tick
	// A node expects no polls for letDownFor after it has kept jobs in vain, as for a worker that sends each poll to another node.
	letDownFor = 2 * time.Second
)

// A pollRate says whether a node can count on the next poll for a type.
type pollRate struct {
	inTick       int
	steady       bool
	letDownUntil time.Duration
}

func (t *typeState) keeps(s *source) bool { return t.rate.steady && s.route.first == 0 }

func (t *typeState) tickRate(now time.Duration) {
	r := &t.rate
	if r.inTick < steadyPolls && slices.ContainsFunc(t.unpassed, t.keeps) {
		r.letDownUntil = now + letDownFor
	}
	r.steady = r.inTick >= steadyPolls && now >= r.letDownUntil
	r.inTick = 0
}

// repeatAfter is how long a shard has had free jobs when its hint is first repeated.
func (t *typeState) repeatAfter() time.Duration {
	if t.rate.steady {
		return keepFor
	}
	return tick / 2
}
