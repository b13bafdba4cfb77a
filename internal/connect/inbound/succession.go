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
// message, if an element still wants that.
func (routes *Routes) PlanInstead(old Write, in Input, id string) ([]Write, error) {
	if old.Route.Plain {
		routes = Gather(slices.DeleteFunc(slices.Clone(routes.All), func(r Route) bool { return !r.Starts || !old.startsProcess(r.Definition.ProcessID) }))
	}
	writes, err := routes.Plan(in, id, nil)
	if errors.Is(err, ErrUnmatched) {
		return nil, nil
	}
	return slices.DeleteFunc(writes, func(w Write) bool { return !w.isSameAs(old) && !w.startsLike(old) }), err
}
