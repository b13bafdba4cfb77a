package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/model/dmn/dmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

const holidaySketch = `
process: process; with versionTag value spring
rule: businessRuleTask; with calledDecision decisionId days resultVariable days
paid: receiveTask; message paid =ref
review: userTask; with userTask; input note ="mine"
withdrawn: boundaryEvent; on review; message withdrawn =ref
changed: boundaryEvent; on review; message changed =ref
book: serviceTask; job book; each leg =[1, 2]
call: callActivity; call visa
asked: eventSubProcess
  asked-start: startEvent; message asked =ref; non-interrupting
start -> rule -> paid -> review
start -> book -> end
start -> call`

func holidayModel(name string) file {
	xml := strings.Replace(string(bpmntest.Sketch("holiday", holidaySketch)), "isExecutable", fmt.Sprintf("name=%q isExecutable", name), 1)
	return file{"holiday.bpmn", []byte(xml)}
}

// startHolidays leaves one instance that has been cancelled, and one with an incident, a leased job, a user task and a child.
func startHolidays(t *testing.T) (d endpoint, definition rest.Key) {
	d, _, _ = launchDev(t)
	definition = answer[rest.Deployment](d, deploymentOf(
		holidayModel("Holiday request"), file{"days.dmn", dmntest.Sketch("file", "days: =14")},
		file{"visa.bpmn", bpmntest.Sketch("visa", "stamp: userTask; with userTask\nstart -> stamp")},
	)).Deployments[0].ProcessDefinition.ProcessDefinitionKey
	for _, ref := range []string{"cancelled", "open"} {
		variables := object{"ref": ref, "essay": strings.Repeat("long ", 5000) + "needle"}
		key := answer[rest.Started](d, post(object{"processDefinitionId": "holiday", "businessId": ref, "variables": variables}, "/v2/process-instances")).ProcessInstanceKey
		d.waitOf(key, "CHILD")
		for _, name := range []string{"paid", "asked"} {
			d.must(post(object{"name": name, "correlationKey": ref, "timeToLive": 60_000}, "/v2/messages/publication"))
		}
		d.waitOf(key, "USER_TASK")
		await(t, "the child has started", func() bool { return d.waitOf(key, "CHILD").Key != 0 })
		if child := d.waitOf(key, "CHILD").Key; ref == "cancelled" {
			d.must(post(nil, "/v2/process-instances/%d/cancellation", key))
			d.awaitState(child, "TERMINATED")
		}
	}
	jobs := answer[struct{ Jobs []job }](d, post(object{"type": "book", "worker": "ada", "timeout": 600_000, "maxJobsToActivate": 2}, "/v2/jobs/activation")).Jobs
	require.Len(t, jobs, 2)
	d.must(post(object{"errorMessage": "sold out"}, "/v2/jobs/%d/failure", jobs[0].JobKey))
	return d, definition
}

func (d endpoint) matching(collection string, filter object) []object {
	return answer[struct{ Items []object }](d, post(object{"filter": filter}, "/v2/%s/search", collection)).Items
}

func TestEveryItemHasItsOwnKeyAndIsFoundByEachValueThatItShows(t *testing.T) {
	t.Parallel()
	d, _ := startHolidays(t)
	for kind, search := range map[api.Search_Kind]struct{ collection, key string }{
		api.Search_DEFINITIONS:           {"process-definitions", "processDefinitionKey"},
		api.Search_INSTANCES:             {"process-instances", "processInstanceKey"},
		api.Search_INCIDENTS:             {"incidents", "incidentKey"},
		api.Search_ELEMENTS:              {"element-instances", "elementInstanceKey"},
		api.Search_VARIABLES:             {"variables", "variableKey"},
		api.Search_USER_TASKS:            {"user-tasks", "userTaskKey"},
		api.Search_JOBS:                  {"jobs", "jobKey"},
		api.Search_MESSAGE_SUBSCRIPTIONS: {"message-subscriptions", "messageSubscriptionKey"},
		api.Search_CORRELATIONS:          {"correlated-message-subscriptions", "subscriptionKey"},
		api.Search_DECISIONS:             {"decision-definitions", "decisionDefinitionKey"},
		api.Search_REQUIREMENTS:          {"decision-requirements", "decisionRequirementsKey"},
		api.Search_DECISION_INSTANCES:    {"decision-instances", "decisionEvaluationKey"},
	} {
		keysOf := func(items []object) map[any]bool {
			keys := map[any]bool{}
			for _, item := range items {
				keys[item[search.key]] = true
			}
			return keys
		}
		all := d.matching(search.collection, nil)
		require.NotEmpty(t, all, search.collection)
		require.Len(t, keysOf(all), len(all), search.collection)
		for _, item := range all {
			for member, value := range item {
				require.False(t, strings.HasSuffix(member, "Key") && value == "0", "%s: %s", search.collection, member)
				if api.Fields[kind][member] == 0 || member == api.FieldTags || member == api.FieldValue && item["isTruncated"] == true {
					continue
				}
				filter := object{member: value}
				opposite := object{member: object{"$neq": value}}
				if value == nil || value == "" {
					filter = object{member: object{"$exists": false}}
					opposite = object{member: object{"$exists": true}}
				}
				require.Contains(t, keysOf(d.matching(search.collection, filter)), item[search.key], "%s: %v", search.collection, filter)
				require.NotContains(t, keysOf(d.matching(search.collection, opposite)), item[search.key], "%s: %v", search.collection, opposite)
			}
		}
	}
}

func TestNamesStatisticsAndLeasesAreNotMadeUp(t *testing.T) {
	t.Parallel()
	d, definition := startHolidays(t)
	require.Len(t, d.matching("process-definitions", object{"name": object{"$like": "Holiday*"}, "versionTag": "spring", "isLatestVersion": false}), 1)
	require.Len(t, d.matching("process-instances", object{"processDefinitionName": "Holiday request", "processDefinitionVersionTag": "spring"}), 2)
	require.Equal(t, "Holiday request", d.matching("user-tasks", object{"elementId": "review"})[0]["processName"])
	require.Equal(t, "ada", d.matching("jobs", object{"state": "CREATED"})[0]["worker"])
	require.Len(t, d.matching("element-instances", object{"type": "EVENT_SUB_PROCESS"}), 2)
	require.Len(t, d.matching("variables", object{"processDefinitionId": "holiday", "value": object{"$like": "*needle*"}}), 2)

	statistics := func(filter object) []rest.ElementStatistics {
		return answer[rest.Statistics](d, post(object{"filter": filter}, "/v2/process-definitions/%d/statistics/element-instances", definition)).Items
	}
	require.Subset(t, statistics(nil), []rest.ElementStatistics{{ElementID: "paid", Completed: 2}, {ElementID: "book", Active: 1, Incidents: 1, Canceled: 2}})
	require.Contains(t, statistics(object{"state": "TERMINATED"}), rest.ElementStatistics{ElementID: "book", Canceled: 2})

	d.must(deploymentOf(holidayModel("Leave request")))
	count := answer[rest.ProcessCountPage](d, post(nil, "/v2/process-definitions/statistics/process-instances")).Items[0]
	require.Equal(t, []any{"Leave request", true}, []any{count.LatestProcessDefinitionName, count.HasMultipleVersions})
}

func TestAFilterThatCanOnlyMisleadIsRefused(t *testing.T) {
	t.Parallel()
	d, _, _ := launchDev(t)
	ended := object{"$gte": "2020-01-01T00:00:00Z"}
	for collection, filters := range map[string][]object{
		"process-instances": {{"endDate": ended, "errorMessage": "x"}, {"endDate": object{"$exists": true}, "$or": []object{{"elementId": "x"}}}},
		"element-instances": {{"type": "PROCESS"}, {"type": "serviceTask"}},
		"incidents":         {{"errorType": "TASK_LISTENER_NO_RETRIES"}},
		"jobs":              {{"state": "TIMED_OUT"}, {"kind": "LISTENER"}},
	} {
		for _, filter := range filters {
			require.Equal(t, 400, d.send(post(object{"filter": filter}, "/v2/%s/search", collection)).status, "%s: %v", collection, filter)
		}
	}
}
