package frontend

import (
	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/view/search"
)

// matchingDecisions answers a search for decisions or for DMN files.
func matchingDecisions(m *catalog.Map, op *api.Search) *api.Response {
	meter := &search.Meter{Limit: maxDefinitionSearchCost}
	filter := search.NewMeteredFilter(op.Conditions, meter)
	matches := &api.Found{Exact: true}
	for key, r := range m.Resources() {
		if r.Requirements == nil || (r.Decision != nil) != (op.Kind == api.Search_DECISIONS) {
			continue
		}
		if filter.Judge(ofDecision(m, r.Decision), ofRequirements(r.Requirements)) == search.Fails {
			continue
		}
		matches.Total++
		// As with definitions, a key is a counter, and so sorts like a block of keys in slot zero.
		if place := (&api.Place{Key: keys.New(0, key)}); !search.Skips(op, place) {
			matches.Items = append(matches.Items, &api.Item{Place: place, Decision: r.Decision, Requirements: r.Requirements})
		}
	}
	if meter.Exceeded() {
		return search.TooCostly()
	}
	page := &api.Found{Exact: true}
	search.MergeFound(op, page, matches)
	return found(page)
}

// ofDecision knows no field if d is nil.
func ofDecision(m *catalog.Map, d *api.Decision) search.Facts {
	return func(c search.Condition) search.Verdict {
		if d == nil {
			return search.Unknown
		}
		switch c.Field {
		case api.FieldDecisionID:
			return c.Texts(d.Id)
		case api.FieldScope:
			return c.InScope(c.ScopeFor(d.Id).HasName(d.Id))
		case api.FieldDecisionKey:
			return c.Number(int64(d.Key))
		case api.FieldName:
			return c.Texts(d.Name)
		case api.FieldVersion:
			return c.Number(int64(d.Version))
		case api.FieldIsLatest:
			return c.Truth(m.BoundResource(&record.Binding{Kind: record.Binding_DECISION, Id: d.Id}).Decision.Key == d.Key)
		}
		return search.Unknown
	}
}

func ofRequirements(r *api.Requirements) search.Facts {
	return func(c search.Condition) search.Verdict {
		switch c.Field {
		case api.FieldRequirementsID:
			return c.Texts(r.Id)
		case api.FieldRequirementsKey:
			return c.Number(int64(r.Key))
		case api.FieldRequirementsName:
			return c.Texts(r.Name)
		case api.FieldRequirementsVersion, api.FieldVersion:
			return c.Number(int64(r.Version))
		case api.FieldResourceName:
			return c.Texts(r.ResourceName)
		case api.FieldTenant:
			return c.Texts(api.TenantOf(r.Id))
		case api.FieldScope:
			return c.InScope(c.ScopeFor(r.Id).HasName(r.Id))
		}
		return search.Unknown
	}
}
