package frontend

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// The first release delivered some signals without their keys, which it has then stored nowhere. While a shard's statistics
// have such deliveries, a filter by a signal's key is refused, unless that signal is known to be another.

func signalCondition(conditions []*api.Condition) *api.Condition {
	if at := slices.IndexFunc(conditions, func(c *api.Condition) bool { return c.Field == api.FieldSignalKey }); at >= 0 {
		return conditions[at]
	}
	return nil
}

// unlessKeyless answers with a page, unless that may lack instances which its signal has reached.
func (f *Frontend) unlessKeyless(op *api.Search, page *api.Found, done func(*api.Response)) {
	if page.KeylessUntil == 0 {
		done(found(page))
		return
	}
	key := uint64(signalCondition(op.Conditions).Operands[0].Number)
	f.read(&api.Request{Op: &api.Request_GetSignal{GetSignal: &api.GetSignal{SignalKey: key}}}, func(status *api.Response) {
		switch {
		case status.GetSignal().GetBroadcastAt() > page.KeylessUntil:
			done(found(page))
		case status.Code != api.Code_OK && status.Code != api.Code_NOT_FOUND:
			done(status)
		default:
			done(api.Failure(api.Code_INVALID_STATE, "the first release delivered some signals without recording their keys, and this may be one of them: "+
				"until the retention has passed those, look for SIGNAL_RECEIVED with the signal's requestId in the change feed"))
		}
	})
}

// unlessSignalIsKeyless goes on with a new batch operation, unless a search by its signal would be refused.
func (f *Frontend) unlessSignalIsKeyless(conditions []*api.Condition, refused func(*api.Response), goOn func()) {
	signal := signalCondition(conditions)
	if signal == nil {
		goOn()
		return
	}
	f.searchShards(&api.Search{Conditions: []*api.Condition{signal}, Limit: 1}, allSlots, false, func(response *api.Response) {
		switch missing := response.GetFound().GetCoverage().GetMissingShards(); {
		case response.Code == api.Code_INVALID_STATE:
			refused(response)
		case response.Code != api.Code_OK || len(missing) > 0:
			refused(api.RefuseForNow(api.Code_UNAVAILABLE, "not every shard can say yet whom this signal has reached"))
		default:
			goOn()
		}
	})
}
