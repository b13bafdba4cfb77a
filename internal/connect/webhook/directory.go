package webhook

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/connect/guard"
	"github.com/millrace-io/millrace/internal/connect/inbound"
)

// A directory has the endpoints of one update.
type directory struct {
	byID map[string]*endpoint
	// unplaced has the live routes whose id cannot be worked out, as without its secret.
	unplaced []*endpoint
}

// newDirectory takes routes by rank, and returns their problems too.
func newDirectory(routes []inbound.Route, secrets guard.Secrets) (*directory, map[string]error) {
	d := &directory{byID: map[string]*endpoint{}}
	problems := map[string]error{}
	claims := map[string][]*endpoint{}
	for _, route := range routes {
		e := newEndpoint(route, secrets)
		id := strings.Trim(string(e.Context), "/ ")
		if route.IsLive() && (route.Problem != nil || !guard.IsKnown(id)) {
			problems[route.String()] = e.problem
		}
		if guard.IsKnown(id) {
			claims[id] = append(claims[id], e)
		} else if route.IsLive() {
			d.unplaced = append(d.unplaced, e)
		}
	}
	for id, all := range claims {
		if e := d.join(all, problems); e != nil {
			d.byID[id] = e
		}
	}
	return d, problems
}

// join makes one endpoint of those that single routes would have for an id, and adds to the problems. It returns nil if none may want a call.
func (d *directory) join(claims []*endpoint, problems map[string]error) *endpoint {
	first := slices.IndexFunc(claims, func(c *endpoint) bool { return c.newest.MayWant() })
	if first < 0 {
		return nil
	}
	e := claims[first]
	for _, c := range claims {
		counts := c.newest.Deletion == inbound.NotDeleted || c.newest.Deletion != inbound.Vacant && !c.newest.Starts
		if counts && c.newest.Problem == nil && c.isNewerThan(e) {
			e = c
		}
	}
	e.isLive = claims[first].newest.IsLive()
	var routes []inbound.Route
	var failure error
	for _, c := range claims {
		problem := e.problemWith(c)
		if problem != nil && e.isLive {
			problems[c.newest.String()] = problem
		}
		failure = cmp.Or(failure, problem)
		if c.newest.Definition.ProcessID == e.newest.Definition.ProcessID && c.newest.Problem == nil {
			routes = append(routes, c.newest)
		}
	}
	for _, c := range d.unplaced {
		if c.isNewerThan(e) {
			failure = c.problem // It may have this id, and then it says who may call.
		}
	}
	e.problem = failure
	e.gathered = inbound.Gather(routes)
	return e
}

func (e *endpoint) isNewerThan(other *endpoint) bool {
	return e.newest.Definition.ProcessID == other.newest.Definition.ProcessID && e.newest.Definition.Version > other.newest.Definition.Version
}

// problemWith returns why the endpoint cannot be served beside a route that has its id.
func (e *endpoint) problemWith(other *endpoint) error {
	switch {
	case other.newest.Definition.ProcessID != e.newest.Definition.ProcessID && other.newest.IsLive():
		// Whichever were given the calls, somebody's data would go to a process that it was not meant for.
		return fmt.Errorf("%s has the same webhook id, so neither is served: change one", e.newest)
	case other.newest.Definition != e.newest.Definition:
		return nil // Its own credentials are not used.
	case other.problem == nil && e.problem == nil && other.login() != e.login():
		return fmt.Errorf("%s has the same webhook id with another method or authentication: make them alike, or change one id", e.newest)
	}
	return other.problem
}

// login is the same for endpoints that let the same callers in. It contains their secrets.
func (e *endpoint) login() string {
	rules := e.settings
	rules.Context = ""
	return fmt.Sprintf("%q %v", rules, e.newest.KeyLocator)
}
