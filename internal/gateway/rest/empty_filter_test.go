package rest

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

func post(target, body string) (status int, reply string, seen []*api.Request) {
	engine := new(gatewaytest.Script)
	w := answer(New(engine), newRequest(http.MethodPost, target, body))
	return w.Code, w.Body.String(), engine.Seen()
}

func TestABatchFilterThatIsEmptyAnywhereIsRefused(t *testing.T) {
	members := []string{
		`"processInstanceKey": {"$in": [ ], "$neq": "1"}`,
		`"processInstanceKey": {"$in": null}`,
		`"processInstanceKey": {"$notIn": []}`,
		`"processInstanceKey": {"$notIn": [null]}`,
		`"processInstanceKey": []`,
		`"businessId": null`,
		`"businessId": {}`,
		`"businessId": {"$eq": null}`,
		`"businessId": {"$neq": ""}`,
		`"endDate": {"$lte": null}`,
		`"variables": []`,
		`"variables": [{"name": "order", "value": {"$in": []}}]`,
		`"variables": [{"name": "order", "value": {"$eq": null}}]`,
		`"tags": []`,
		`"batchOperationId": null`,
		`"$or": []`,
		`"$or": [{"state": "ACTIVE", "variables": [{"name": "order", "value": {"$in": [], "$exists": true}}]}]`,
	}
	for target, more := range map[string]string{
		"/v2/process-instances/cancellation":        "",
		"/v2/process-instances/deletion":            "",
		"/v2/process-instances/incident-resolution": "",
		"/v2/process-instances/suspension":          "",
		"/v2/process-instances/resumption":          "",
		"/v2/process-instances/modification":        `, "moveInstructions": [{"sourceElementId": "a", "targetElementId": "b"}]`,
		"/v2/process-instances/migration":           `, "migrationPlan": {"targetProcessDefinitionKey": "9", "mappingInstructions": []}`,
		"/api/v1/batch-operations/preview":          `, "batchOperationType": "CANCEL_PROCESS_INSTANCE"`,
	} {
		body := func(member string) string {
			return `{"filter": {"processDefinitionId": "shipment", ` + member + `}` + more + `}`
		}
		status, reply, _ := post(target, body(`"variables": [{"name": "order", "value": {"$in": ["null", "[]", "\"\""]}}]`))
		require.Equal(t, http.StatusOK, status, "%s: %s", target, reply)
		for _, member := range members {
			status, reply, seen := post(target, body(member))
			require.Empty(t, seen, "%s %s", target, member)
			require.Equal(t, http.StatusBadRequest, status)
			require.Contains(t, reply, "is empty")
		}
	}
}

// The client writes the same bytes if it is given an empty list of tags or of alternatives, and that must be refused.
func TestTheJavaClientBeginsABatchOperation(t *testing.T) {
	status, reply, _ := post("/v2/process-instances/cancellation",
		`{"filter":{"variables":[],"tags":[],"processDefinitionId":{"$eq":"shipment","$in":[],"$notIn":[]},"$or":[]}}`)
	knownissue.Expect(t, "java-batch-refused", func(t testing.TB) { require.Equal(t, http.StatusOK, status, reply) })
}

func TestASearchForOneOfNoValuesAsksForNothing(t *testing.T) {
	for _, member := range []string{
		`"processInstanceKey": {"$in": []}`,
		`"businessId": {"$in": [], "$notIn": []}`,
		`"variables": [{"name": "order", "value": {"$in": []}}]`,
	} {
		_, _, seen := post("/v2/process-instances/search", `{"filter": {`+member+`}}`)
		conditions := seen[0].GetSearch().Conditions
		require.Len(t, conditions, 1, member)
		require.Equal(t, api.Condition_IN, conditions[0].Operator)
		require.Empty(t, conditions[0].Operands)
	}
	status, _, _ := post("/v2/process-instances/search", `{"filter": {"variables": [{"name": "order", "value": {"$eq": null}}]}}`)
	require.Equal(t, http.StatusBadRequest, status)
}

func TestAnEmptyTimeDoesNotFireATimer(t *testing.T) {
	status, _, seen := post("/api/v1/instances/5/timers", `{"elementId": "hold", "dueAt": ""}`)
	require.Empty(t, seen)
	require.Equal(t, http.StatusBadRequest, status)
}
