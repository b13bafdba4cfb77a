package frontend

import (
	"context"
	"log/slog"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// LogAudit writes a line that says who has asked for what. It does so at any level of logging, because the
// line is the only record of that.
func LogAudit(logger *slog.Logger, at time.Time, operation, actor string, outcome api.Code, about ...any) {
	line := slog.NewRecord(at, slog.LevelInfo, "audit", 0)
	line.Add(about...)
	line.Add("operation", operation, "actor", actor, "outcome", outcome.String())
	_ = logger.Handler().Handle(context.Background(), line) // There is nowhere to report that the log fails.
}

// logIfUnrecorded writes a line to the node's log for the few operators' requests whose sender is recorded
// neither in a journal nor in the catalog. It returns done itself for all others.
func (f *Frontend) logIfUnrecorded(req *api.Request, done func(*api.Response)) func(*api.Response) {
	about := req.Logged()
	if about == nil {
		return done
	}
	operation := req.Operation()
	actor := req.Actor
	return func(response *api.Response) {
		if response.Code == api.Code_OK || response.Code == api.Code_UNKNOWN {
			LogAudit(f.Logger, f.Runtime.Wall(), operation, actor, response.Code, about...)
		}
		done(response)
	}
}
