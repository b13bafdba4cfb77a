package node

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/time/rate"

	"github.com/millrace-io/millrace/internal/frontend"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// Each caller may cause so many lines at once, and then so many a second. One that floods the log
// could otherwise crowd out the lines about the others.
const refusalBurst, refusalsPerSecond = 200, 10

// A refusalLog writes the audit lines of the requests that callers' roles do not allow.
type refusalLog struct {
	logger *slog.Logger
	// callers is by a hash of the name, so that its size is fixed.
	callers [256]struct {
		pace *rate.Limiter
		// omitted counts the refusals since the last line.
		omitted atomic.Int64
	}
}

func newRefusalLog(logger *slog.Logger) *refusalLog {
	l := &refusalLog{logger: logger}
	for i := range l.callers {
		l.callers[i].pace = rate.NewLimiter(refusalsPerSecond, refusalBurst)
	}
	return l
}

// attach has the callers that identify finds report to the log.
func (l *refusalLog) attach(identify identifier) identifier {
	write := l.write
	return func(ctx context.Context, authorization string) api.Caller {
		caller := identify(ctx, authorization)
		caller.Audit = write
		return caller
	}
}

func (l *refusalLog) write(caller *api.Caller, operation string, outcome api.Code, about ...any) {
	own := &l.callers[xxhash.Sum64String(caller.Name)%uint64(len(l.callers))]
	if !own.pace.Allow() {
		own.omitted.Add(1)
		return
	}
	if omitted := own.omitted.Swap(0); omitted > 0 {
		about = append(about, "omitted", omitted)
	}
	frontend.LogAudit(l.logger, time.Now(), operation, caller.Name, outcome, about...)
}
