package inbound

import (
	"errors"
	"slices"

	"github.com/millrace-io/millrace/client"
)

// Supersede reports whether a write starts a version that is not the latest among the routes.
func (routes *Routes) Supersede(w Write) bool {
	return slices.ContainsFunc(w.starts, func(d client.Definition) bool {
		return !slices.ContainsFunc(routes.All, func(r Route) bool { return r.Definition == d && r.Standing == Latest })
	})
}

// PlanInstead returns what the routes have in the place of an earlier plan's write: whatever starts its processes, and its
// message, if an element still wants that. These start no other process, since the rest of that plan does.
func (routes *Routes) PlanInstead(old Write, in Received, id Identity) ([]Write, error) {
	isOther := func(processID string) bool { return !old.startsProcess(processID) }
	if old.Route.Plain {
		routes = Gather(slices.DeleteFunc(slices.Clone(routes.All), func(r Route) bool { return !r.Starts || !old.startsProcess(r.Definition.ProcessID) }))
	}
	writes, err := routes.Plan(in, id, nil)
	if errors.Is(err, ErrUnmatched) {
		return nil, nil
	}
	for i := range writes {
		w := &writes[i]
		w.starts = slices.DeleteFunc(w.starts, func(d client.Definition) bool { return isOther(d.ProcessID) })
		w.audience.Processes = slices.DeleteFunc(w.audience.Processes, func(id string) bool {
			return isOther(id) && !(w.isSameAs(old) && slices.Contains(old.audience.Processes, id))
		})
	}
	return slices.DeleteFunc(writes, func(w Write) bool { return !w.isSameAs(old) && !w.startsLike(old) }), err
}
