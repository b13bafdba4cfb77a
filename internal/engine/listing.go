package engine

import (
	"github.com/millrace-io/millrace/internal/api"
	"github.com/millrace-io/millrace/internal/catalog"
	"github.com/millrace-io/millrace/internal/keys"
	"github.com/millrace-io/millrace/internal/search"
)

func searchDefinitions(m *catalog.Map, op *api.Search) *api.Found {
	filter, matches := search.NewFilter(op.Conditions), &api.Found{Exact: true}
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

// getDefinition also gives a deleted one, which instances may still run.
func (e *Engine) getDefinition(key uint64, done func(*api.Response)) {
	answer := func(fresh bool) {
		switch d := e.copy.Map().Definition(key); {
		case d != nil:
			done(found(&api.Found{Items: []*api.Item{{Instance: &api.View{Definition: d.Definition}, Xml: d.XML}}}))
		case fresh:
			done(api.Failure(api.Code_NOT_FOUND, "there is no process definition %d: a search of definitions lists them", key))
		default:
			done(api.Failure(api.Code_UNAVAILABLE, "this node does not have process definition %d and cannot reach the catalog; try again", key))
		}
	}
	if e.copy.Map().Definition(key) != nil {
		answer(false)
	} else {
		e.loop.Post(func() { e.newsroom.Refresh(answer) })
	}
}
