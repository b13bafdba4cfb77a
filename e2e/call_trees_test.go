package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
)

// startStuckTree starts an instance that calls four children, each of which calls one whose job then fails for good.
func startStuckTree(d endpoint, businessID string) rest.Key {
	d.must(deployment(
		string(bpmntest.Sketch("parcel", "customs: callActivity; call customs; each box =[1, 2, 3, 4]\nstart -> customs")),
		string(bpmntest.Sketch("customs", "declare: callActivity; call declare\nstart -> declare")),
		strings.Replace(string(bpmntest.Sketch("declare", "file: serviceTask; job file\nstart -> file")), "isExecutable", `name="Declare goods" isExecutable`, 1),
	))
	root := answer[rest.Started](d, post(object{"processDefinitionId": "parcel", "businessId": businessID}, "/v2/process-instances")).ProcessInstanceKey
	for failed := 0; failed < 4; {
		for _, job := range d.activate("file", 5000) {
			d.must(post(object{"errorMessage": "no tariff code"}, "/v2/jobs/%d/failure", job.JobKey))
			failed++
		}
	}
	return root
}

func TestTheIncidentsOfChildrenAreFoundAndResolvedThroughTheirCallers(t *testing.T) {
	t.Parallel()
	d := found(t, 3).endpoint(0)
	other := startStuckTree(d, "P-0")
	root := startStuckTree(d, "P-1")
	open := func(key rest.Key) []rest.Incident {
		return answer[rest.IncidentPage](d, post(object{"filter": object{"state": "ACTIVE"}}, "/v2/process-instances/%d/incidents/search", key)).Items
	}
	incidents := open(root)
	require.Len(t, incidents, 4)
	require.Equal(t, root, incidents[0].RootProcessInstanceKey)
	require.Equal(t, incidents, answer[rest.IncidentPage](d, post(object{"filter": object{"businessId": "P-1"}}, "/v2/incidents/search")).Items)

	instances := func(filter object) []rest.View {
		return answer[rest.InstancePage](d, post(object{"filter": filter}, "/v2/process-instances/search")).Items
	}
	require.Len(t, instances(object{"businessId": "P-1"}), 9)
	require.Len(t, instances(object{"rootProcessInstanceKey": root}), 9)
	require.Len(t, instances(object{"businessId": "P-1", "parentProcessInstanceKey": object{"$exists": false}}), 1)
	leaves := instances(object{"businessId": "P-1", "processDefinitionName": "Declare goods"})
	require.Len(t, leaves, 4)

	middle := rest.Key(leaves[0].ParentProcessInstanceKey)
	require.Len(t, open(middle), 1)
	require.Equal(t, open(middle), open(leaves[0].ProcessInstanceKey))
	d.must(post(nil, "/v2/process-instances/%d/incident-resolution", middle))
	await(t, "the incident below the child is resolved", func() bool { return len(open(middle)) == 0 })
	require.Len(t, open(root), 3)
	d.must(post(nil, "/v2/process-instances/%d/incident-resolution", root))
	await(t, "all incidents of the tree are resolved", func() bool { return len(open(root)) == 0 })
	require.Len(t, open(other), 4)
}

func TestACallerIsMarkedWithTheIncidentsOfItsChildren(t *testing.T) {
	t.Parallel()
	d := found(t, 3).endpoint(0)
	root := startStuckTree(d, "P-1")
	marked := func() int { return len(d.matching("process-instances", object{"hasIncident": true})) }
	await(t, "the whole tree is marked", func() bool { return marked() == 9 })
	require.Contains(t, d.run("instances", "--process", "parcel", "--incident"), "ACTIVE (incident)")
	require.True(t, read[rest.View](d, "/v2/process-instances/%d", root).HasIncident)
	require.Empty(t, d.matching("process-instances", object{"hasIncident": false}))
	preview := post(object{"batchOperationType": "RESOLVE_INCIDENT", "filter": object{"hasIncident": true}}, "/api/v1/batch-operations/preview")
	require.EqualValues(t, 4, answer[rest.BatchPreview](d, preview).TotalItems, "only the leaves have incidents to resolve")

	d.must(post(nil, "/v2/process-instances/%d/incident-resolution", root))
	await(t, "no mark is left", func() bool { return marked() == 0 })
}

func TestAChildHasItsParentsBusinessIDOrNone(t *testing.T) {
	t.Parallel()
	d := found(t, 3).endpoint(0)
	parcel := string(bpmntest.Sketch("parcel", "with: callActivity; call customs\nwithout: callActivity; call customs businessId P-7\nstart -> with\nstart -> without"))
	refusal := d.send(deployment(parcel))
	require.Equal(t, 400, refusal.status)
	require.Contains(t, refusal.body, "a child cannot have a business id of its own")

	d.must(deployment(strings.Replace(parcel, "P-7", "", 1), string(bpmntest.Sketch("customs", "file: serviceTask; job file\nstart -> file"))))
	d.must(post(object{"processDefinitionId": "parcel", "businessId": "P-1"}, "/v2/process-instances"))
	children := func(filter object) (ids []rest.NullableText) {
		filter["processDefinitionId"] = "customs"
		for _, child := range answer[rest.InstancePage](d, post(object{"filter": filter}, "/v2/process-instances/search")).Items {
			ids = append(ids, child.BusinessID)
		}
		return ids
	}
	require.ElementsMatch(t, []rest.NullableText{"P-1", ""}, children(object{}))
	require.Equal(t, []rest.NullableText{"P-1"}, children(object{"businessId": "P-1"}))
}
