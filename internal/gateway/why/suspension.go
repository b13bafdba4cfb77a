package why

import (
	"fmt"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func suspension(instance *api.Instance) *Finding {
	view := instance.Summary
	f := &Finding{Instance: view, Since: view.SuspendedAt}
	f.Text = fmt.Sprintf("%q has been suspended for %s. It takes its inputs, but hands out no job, fires no timer, throws no signal and does not end.",
		view.Definition.ProcessId, span(instance.ReadAt-view.SuspendedAt))
	f.blame("SUSPENDED", fmt.Sprintf("Its journal says who did that. Once the reason is gone, run `millrace resume %d`.", view.InstanceKey))
	return f
}

func (w wait) isSuspended() bool { return w.instance.Summary.State == api.State_SUSPENDED }

// untilResumed is for a wait that nothing else is to blame for.
func untilResumed(f *Finding, withheld string) *Finding {
	f.say("%s until the instance is resumed.", withheld)
	return f
}

// held explains a token that a suspension keeps from going on.
func held(w wait) *Finding {
	f := &Finding{Cause: w.Kind, Instance: w.instance.Summary, ElementID: w.ElementId, Since: w.Since}
	what := fmt.Sprintf("in front of %q", w.ElementId)
	if w.ElementId == "" {
		what = "at its end"
	} else if w.Name != "" {
		what = fmt.Sprintf("at %q, where it is to throw the signal %q", w.ElementId, w.Name)
	}
	f.Text = fmt.Sprintf("%q is held %s.", w.instance.Summary.Definition.ProcessId, what)
	if !w.isSuspended() {
		f.say("It has been resumed, and is about to go on.")
		return f
	}
	return untilResumed(f, "It stays there")
}
