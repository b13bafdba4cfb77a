package workload

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/millrace-io/millrace/internal/platform/nap"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// A limited chore has a limit until the run drains, and its workers' leases are fenced. Its jobs come in bursts that
// exceed the limit, but on average stay below it.
const (
	limitedChore, limitedPerSecond, limitedWorkers = "limited-chore", 5, 2
	burstRate, burstSize                           = 0.2, 10
	// limitStream numbers the choices of the bursts, and the next streams those of the workers.
	limitStream = 300
)

var burstStories = []func(*actor){(*actor).startBurst}

func (a *actor) startBurst() {
	for range burstSize {
		a.start(errand, record.Request{Name: a.prefix + limitedChore})
	}
}

// changeLimit sets the limit by PUT, or removes it by DELETE.
func (a *actor) changeLimit(ctx context.Context, method string) error {
	m := post("/api/v1/job-limits/"+a.prefix+limitedChore, object{"perSecond": limitedPerSecond})
	m.method = method
	if method == http.MethodDelete {
		m.body = nil
	}
	for {
		reply := a.exchange(ctx, a.anyNode(), m, nil)
		if reply.OK() {
			return nil
		}
		if reply.Conclusive() || !nap.For(ctx, 200*time.Millisecond) {
			return fmt.Errorf("%s the limit of a job type: %s", method, reply.Exchange)
		}
	}
}
