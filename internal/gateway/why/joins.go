package why

import (
	"fmt"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// examineJoins adds a finding for each gateway at which tokens wait.
func (q *inquiry) examineJoins(instance *api.Instance) {
	view := instance.Summary
	q.Partial = q.Partial || len(instance.Joins) == api.MaxListedJoins
	for _, join := range instance.Joins {
		f := &Finding{Cause: "JOIN", Instance: view, ElementID: join.ElementId}
		awaited := "the tokens of other paths"
		if join.CanOpen == nil {
			q.Partial = true
		} else if !*join.CanOpen {
			awaited = "a token that can no longer come"
			f.blame("JOIN_STUCK", "Modify the instance: activate the gateway to go on without that token, or terminate it. Then correct the model.")
		}
		f.Text = fmt.Sprintf("%q waits at the gateway %q for %s.", view.Definition.ProcessId, join.ElementId, awaited)
		q.add(f)
	}
}
