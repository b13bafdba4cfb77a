package gatewaytest

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func stateOf(kind api.Search_Kind) string {
	states := api.States[kind]
	return slices.Concat(states.Current, states.Past, []string{""})[0]
}

// sampleOfViews answers as if one of two shards were missing.
func sampleOfViews(req *api.Request, instance *api.View) *api.Response {
	progress := &api.Progress{LastSlot: 99, Change: 12}
	coverage := &api.Coverage{Position: []*api.Progress{progress}, MissingShards: []uint64{2}}
	switch {
	case req.GetCount().GetStatistics() != nil:
		runs := &api.Runs{Terminated: 2, Incidents: 3}
		runs.AddCompleted(1000)
		statistics := &api.Statistics{Total: &api.Runs{Terminated: 1}, From: Time, GroupBy: req.GetCount().Statistics.GroupBy}
		statistics.Total.Add(runs)
		statistics.AddToGroup(0, `"Oslo"`, runs)
		return &api.Response{Result: &api.Response_Counts{Counts: &api.Counts{Statistics: statistics, Coverage: coverage}}}
	case req.GetCount() != nil:
		return &api.Response{Result: &api.Response_Counts{Counts: &api.Counts{
			Definitions: []*api.DefinitionCount{{
				Definition: instance.Definition, ProcessName: instance.ProcessName, Active: 5, Completed: 4, Terminated: 3, WithIncident: 1,
				Elements: []*api.ElementCount{{ElementId: "book", Active: 5, Incidents: 1}},
			}},
			Hours: []*api.HourCount{{Hour: Time - 50, Timers: 7}}, Coverage: coverage,
		}}}
	case req.GetEvaluateExpression() != nil:
		return &api.Response{Result: &api.Response_ExpressionResult{ExpressionResult: &api.ExpressionResult{Value: []byte("null"), MissingVariables: []string{"fee"}}}}
	case req.GetReadFeed() != nil:
		return &api.Response{Result: &api.Response_Feed{Feed: &api.Feed{
			Steps: []*api.FeedStep{{InstanceKey: Key, Definition: instance.Definition, Events: journalPage(2, nil).Events}},
			Next:  &api.FeedCursor{Progress: progress, Steps: 1}, Rest: &api.FeedCursor{Progress: &api.Progress{FirstSlot: 100, LastSlot: 199}},
		}}}
	}
	place := &api.Place{StartedAt: Time, Key: Key}
	tally := []*api.ElementCount{{ElementId: "book", Active: 5, Incidents: 1, Completed: 3, Terminated: 2}}
	found := &api.Found{Total: 1, Exact: true, Tally: tally, Coverage: coverage, Items: []*api.Item{{
		State: stateOf(req.GetSearch().GetKind()), SequenceFlowId: "to-book",
		DecisionInstance: &api.DecisionInstance{Version: 4, Type: "DECISION_TABLE", Result: []byte(`"green"`)},
		Place:            place, Instance: instance, Xml: []byte("<definitions/>\n"),
		Element: &api.ElementInstance{
			Key: 6, ElementId: "book", Name: "Book", Type: "SERVICE_TASK", StartedAt: Time,
			Incident: &api.Incident{Key: 5, Type: "JOB_NO_RETRIES", Message: "no ship", RaisedAt: Time, JobKey: 7},
		},
		UserTask: &api.UserTask{Key: 6, InstanceKey: Key, Definition: instance.Definition, ProcessName: instance.ProcessName, ElementId: "check", CreatedAt: Time},
		Decision: decision(), Requirements: &api.Requirements{Key: 10, Id: "customs", Version: 4, Name: "Customs", ResourceName: "customs.dmn"},
		Wait:     &api.Wait{ElementId: "book", ElementInstanceKey: 6, Since: Time, Key: 7, Name: "book", Retries: 3},
		Variable: &api.Variable{Name: "port", Value: []byte(`"Oslo"`), ScopeKey: Key, Key: 13},
	}}}
	if req.GetSearch().GetExplain() {
		found.Items[0].Explanation = evaluation().Decisions[0]
	}
	if req.GetSearch().GetLimit() == 1 && req.GetSearch().From == nil {
		found.Next = place
		found.Exact = false
	}
	if req.GetSearch().GetKind() == api.Search_SEQUENCE_FLOWS { // That asks one shard only.
		coverage.MissingShards = nil
	}
	response := &api.Response{Result: &api.Response_Found{Found: found}}
	if req.GetSearch().GetKind().InCatalog() {
		found.Coverage = nil
		response.CatalogVersion = 12
	}
	return response
}
