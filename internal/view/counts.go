package view

import (
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/view/index"
	"github.com/millrace-io/millrace/internal/view/search"
)

// Count answers from the index's counters. The view must be countable. It returns nil if it has only
// learned more of the models, and must be called again in a later slice.
func (v *View) Count(req *api.Count, now int64) *api.Counts {
	counts := &api.Counts{Coverage: v.coverage(v.state.Cursor)}
	if req.TimerHours > 0 {
		for _, c := range v.serving.Counts(index.NewTerm(index.Timer, 0, 0), index.NewTerm(index.Timer, 0, uint64(now/hour)+uint64(req.TimerHours))) {
			counts.Hours = append(counts.Hours, &api.HourCount{Hour: int64(c.Term.Value()) * hour, Timers: uint64(c.Times)})
		}
		for _, due := range v.shard.NextTimerStarts() {
			if due/hour < now/hour+int64(req.TimerHours) {
				search.MergeCounts(counts, &api.Counts{Hours: []*api.HourCount{{Hour: max(due, now) / hour * hour, Timers: 1}}})
			}
		}
		return counts
	}
	if !v.withElements(func() { v.countDefinitions(req, counts) }) {
		return nil
	}
	return counts
}

func (v *View) countDefinitions(req *api.Count, counts *api.Counts) {
	for _, c := range v.serving.Counts(0, index.NewTerm(index.Task, 0, 0)) {
		key := c.Term.Definition()
		if (req.DefinitionKey == 0 || req.DefinitionKey == key) && req.Scope.HasProcess(v.shard.Definition(key).ProcessId) {
			search.MergeCounts(counts, &api.Counts{Definitions: []*api.DefinitionCount{v.describeCount(c)}})
		}
	}
}

func (v *View) describeCount(c index.Count) *api.DefinitionCount {
	d := &api.DefinitionCount{Definition: v.shard.Definition(c.Term.Definition())}
	times := uint64(c.Times)
	kind := c.Term.Kind()
	state := api.State(c.Term.Value())
	switch {
	case kind == index.Incident:
		d.Elements = []*api.ElementCount{{ElementId: v.element(c.Term).id, Incidents: times}}
	case kind == index.Element || kind == index.Body:
		if e := v.element(c.Term); e.isBody == (kind == index.Body) {
			d.Elements = []*api.ElementCount{{ElementId: e.id, Active: times}}
		}
	case kind == index.HasIncident:
		d.WithIncident = times
	case state == api.State_ACTIVE:
		d.Active = times
	case state == api.State_SUSPENDED:
		d.Active = times
		d.Suspended = times
	case state == api.State_COMPLETED:
		d.Completed = times
	default:
		d.Terminated = times
	}
	if d.Active > 0 {
		d.ProcessName = v.processOf(c.Term).processName
	}
	return d
}
