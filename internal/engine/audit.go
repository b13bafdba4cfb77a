package engine

import "github.com/millrace-io/millrace/internal/schema/api"

// logIfUnrecorded writes a line to the node's log for the few operators' requests whose sender is recorded
// neither in a journal nor in the catalog. It returns done itself for all others.
func (f *frontend) logIfUnrecorded(req *api.Request, done func(*api.Response)) func(*api.Response) {
	var about []any
	switch op := req.Op.(type) {
	case *api.Request_Erase:
		about = []any{"instance", op.Erase.InstanceKey}
	case *api.Request_SteerBatch:
		about = []any{"batch", op.SteerBatch.BatchKey, "state", op.SteerBatch.State.String()}
	case *api.Request_Drain:
		about = []any{"drained", op.Drain.Node, "cancel", op.Drain.Cancel}
	default:
		return done
	}
	about = append(about, "operation", req.Operation(), "actor", req.Actor)
	return func(response *api.Response) {
		if response.Code == api.Code_OK || response.Code == api.Code_UNKNOWN {
			f.logger.Info("audit", append(about, "outcome", response.Code.String())...)
		}
		done(response)
	}
}
