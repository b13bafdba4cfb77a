package gateway

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"github.com/millrace-io/millrace/internal/schema/api"
)

const (
	// refusalsPerCore is how many refusals in a second take about a third of a core over REST, and a tenth over gRPC. That is seven
	// times the starts that a core can take. One second's worth can be saved up.
	refusalsPerCore = 20_000
	// longestHold is no longer than a request may wait in a leader's queue.
	longestHold = 2 * time.Second
)

// Paced returns a backend that spaces out its refusals for overload, once they come faster than a node with so many
// cores can afford. backend must be one that [Checked] would return.
//
// A caller who ignores Retry-After sends its next request as soon as it has a refusal. Go gives each connection the same turn
// as a shard, so thousands of those leave the timers next to nothing. All that slows such a caller is its answer.
// The batching stream needs no pacing, because all its callers share a few goroutines.
func Paced(backend api.Backend, cores int) api.Backend {
	perSecond := refusalsPerCore * cores
	return watched{paced{backend, rate.NewLimiter(rate.Limit(perSecond), perSecond)}}
}

type paced struct {
	backend api.Backend
	limiter *rate.Limiter
}

func (p paced) Submit(ctx context.Context, req *api.Request, done func(*api.Response)) {
	deadline, hasDeadline := ctx.Deadline()
	p.backend.Submit(ctx, req, func(response *api.Response) {
		var hold time.Duration
		if response.Code == api.Code_RESOURCE_EXHAUSTED {
			hold = p.takeTurn()
		}
		if hold > 0 && hasDeadline {
			hold = min(hold, time.Until(deadline)/2) // A call that runs out of time would end as unknown.
		}
		if hold > 0 {
			time.AfterFunc(hold, func() { done(response) })
		} else {
			done(response)
		}
	})
}

// takeTurn returns how long a refusal has to wait.
func (p paced) takeTurn() time.Duration {
	if -p.limiter.Tokens() >= float64(p.limiter.Limit())*longestHold.Seconds() {
		// All turns are taken. An equal wait for the rest would bring their callers back in waves.
		return longestHold - rand.N(longestHold/4)
	}
	return min(p.limiter.Reserve().Delay(), longestHold)
}
