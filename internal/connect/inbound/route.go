// Package inbound turns what an inbound connector has received into starts and messages.
package inbound

import (
	"fmt"
	"slices"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/model/connector"
)

// A Route is an inbound connector of one version of a process.
type Route struct {
	*connector.Event
	Definition client.Definition
	// Superseded says that the version is not the latest, and is served only for the instances that still run on it.
	Superseded bool
}

func (r Route) String() string {
	return fmt.Sprintf("%s in version %d of %s", r.ElementID, r.Definition.Version, r.Definition.ProcessID)
}

// Join adds a route to those of one topic or endpoint, which must come newest first. It leaves the route out if a
// later version has its message, because a message reaches the instances of all versions.
func Join(routes []Route, r Route) []Route {
	isCovered := slices.ContainsFunc(routes, func(newer Route) bool {
		return newer.Definition.ProcessID == r.Definition.ProcessID && newer.Definition.Version > r.Definition.Version &&
			newer.Message == r.Message && !newer.Starts
	})
	if isCovered {
		return routes
	}
	return append(routes, r)
}
