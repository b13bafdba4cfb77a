package engine

import (
	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/view/search"
)

// readCatalog answers a read of what is deployed from a copy that has all that the catalog had
// committed when the read came. A node's own copy alone would not do: it may have missed a change that
// another node has already shown. Reads that come together share one question to the catalog.
func (e *Engine) readCatalog(answer func(*catalog.Map) *api.Response, done func(*api.Response)) {
	finish := func(response *api.Response) {
		e.load.Add(-1)
		done(response)
	}
	if e.load.Add(1) > maxLoadForStarts {
		finish(tooManyRequests(false))
		return
	}
	e.loop.Post(func() {
		e.gossip.Refresh(func(fresh bool) {
			if !fresh {
				finish(api.Failure(api.Code_UNAVAILABLE, "this node cannot reach the catalog, so it may not know all that is deployed; try again, or ask another node"))
				return
			}
			m := e.catalog.Map()
			e.aside.Post(func() { finish(withCatalogVersion(answer(m), m)) })
		})
	})
}

func withCatalogVersion(response *api.Response, m *catalog.Map) *api.Response {
	response.CatalogVersion = m.Version()
	return response
}

func (e *Engine) searchDefinitions(op *api.Search, done func(*api.Response)) {
	e.readCatalog(func(m *catalog.Map) *api.Response {
		if m.Version() < op.MinCatalogVersion {
			return api.Failure(api.Code_INVALID_ARGUMENT, "minPosition names version %d of the catalog, which is at %d: send a position that this cluster gave",
				op.MinCatalogVersion, m.Version())
		}
		return found(matchingDefinitions(m, op))
	}, done)
}

func matchingDefinitions(m *catalog.Map, op *api.Search) *api.Found {
	filter := search.NewFilter(op.Conditions)
	matches := &api.Found{Exact: true}
	for key := uint64(1); m.Definition(key) != nil; key++ {
		d := m.Definition(key).Definition
		if m.Deleted(key) || filter.Judge(search.OfDefinition(d), ofListing(d, m.Process(d.ProcessId, 0).Definition == d)) == search.Fails {
			continue
		}
		matches.Total++
		// Its key is a counter, as a block is.
		if place := (&api.Place{Key: keys.New(0, key)}); !search.Skips(op, place) {
			matches.Items = append(matches.Items, &api.Item{Place: place, Instance: &api.View{Definition: d}})
		}
	}
	page := &api.Found{Exact: true}
	search.MergeFound(op, page, matches)
	return page
}

func ofListing(d *api.Definition, latest bool) search.Facts {
	return func(c search.Condition) search.Verdict {
		switch c.Field {
		case api.FieldName:
			return c.Texts(d.ProcessId)
		case api.FieldVersion:
			return c.Number(int64(d.Version))
		case api.FieldResourceName:
			return c.Texts(d.ResourceName)
		}
		return c.Truth(latest)
	}
}

// getDefinition also gives a deleted one, which instances may still run. So a definition never
// changes or goes away, and a node that has it need not ask the catalog.
func (e *Engine) getDefinition(key uint64, done func(*api.Response)) {
	answer := func(m *catalog.Map) *api.Response {
		d := m.Definition(key)
		if d == nil {
			return api.Failure(api.Code_NOT_FOUND, "there is no process definition %d: a search of definitions lists them", key)
		}
		return found(&api.Found{Items: []*api.Item{{Instance: &api.View{Definition: d.Definition}, Xml: d.XML}}})
	}
	if m := e.catalog.Map(); m.Definition(key) != nil {
		done(answer(m))
		return
	}
	e.readCatalog(answer, done)
}
