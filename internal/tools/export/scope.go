package export

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// A cursor passes the events that its reader may not see. So a target keeps the scope of its first page, and takes no
// page of another. Each page says what its scope was, since a token's roles can change at any time.

func isSameScope(a, b *rest.FeedScope) bool {
	return a != nil && slices.Equal(a.Tenants, b.Tenants) && slices.Equal(a.Processes, b.Processes)
}

func covers(scope *rest.FeedScope, tenant, processID string) bool {
	return (scope.Tenants == nil || slices.Contains(scope.Tenants, tenant)) && (scope.Processes == nil || (&api.Scope{Processes: scope.Processes}).HasProcess(processID))
}

func describe(scope *rest.FeedScope) string {
	return cmp.Or(strings.Join(scope.Processes, ", "), "all processes") + " in " + cmp.Or(strings.Join(scope.Tenants, ", "), "all tenants")
}

// admit fails unless a target with one scope, which is nil if it has none yet, may go on with another.
func (e *exporter) admit(ctx context.Context, has, reads *rest.FeedScope, target string) error {
	if has == nil || isSameScope(has, reads) {
		return nil
	}
	refusal := fmt.Errorf("the target has the events of %s, and this copy reads those of %s: use the same roles, or another %s", describe(has), describe(reads), target)
	if len(reads.Tenants)+len(reads.Processes) > 0 {
		return finalError{refusal}
	}
	existing, err := e.AllTenants(ctx)
	hasPassedSome := len(has.Processes) > 0 || slices.ContainsFunc(existing, func(id string) bool { return !slices.Contains(has.Tenants, id) })
	if hasPassedSome && !e.AcceptLoss {
		return finalError{fmt.Errorf("%w, or give --accept-loss to go on without the others' events so far", refusal)}
	}
	if hasPassedSome {
		e.Logger.Warn("going on with all events, of which the target has so far only some", "has", describe(has))
	}
	return err
}

func (e *exporter) otherTenants(has, target string) error {
	const none = "no named tenant"
	return finalError{fmt.Errorf("the target has the events of %s, and this copy reads those of %s: use another %s", cmp.Or(has, none), cmp.Or(e.Tenants, none), target)}
}
