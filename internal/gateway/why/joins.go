package why

import (
	"fmt"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// examineJoins adds a finding for each gateway that can never open. One that can is explained by the waits before it.
func (q *inquiry) examineJoins(instance *api.Instance) {
	view := instance.Summary
	q.Partial = q.Partial || len(instance.Joins) == api.MaxListedJoins
	named := map[string]bool{}
	for _, join := range instance.Joins {
		switch {
		case join.CanOpen == nil:
			q.Partial = true
		case !*join.CanOpen && !named[join.ElementId]:
			named[join.ElementId] = true
			q.add(&Finding{
				Cause: "JOIN_STUCK", Trouble: true, Instance: view, ElementID: join.ElementId,
				Text:   fmt.Sprintf("%q waits at the gateway %q for a token that can no longer come.", view.Definition.ProcessId, join.ElementId),
				Advice: "Modify the instance: activate the gateway to go on without that token, or terminate it. Then correct the model.",
			})
		}
	}
}
