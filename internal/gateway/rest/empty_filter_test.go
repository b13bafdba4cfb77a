package rest

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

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

const javaAgent = "camunda-client-java/8.9.0"

// cancelAs sends a batch cancellation under a User-Agent, and returns what reached the engine.
func cancelAs(agent, filter string) []*api.Request { return beginAs(agent, "cancellation", filter) }

func beginAs(agent, operation, filter string) []*api.Request {
	engine := new(gatewaytest.Script)
	request := newRequest(http.MethodPost, "/v2/process-instances/"+operation, `{"filter":`+filter+`}`)
	request.Header.Set("User-Agent", agent)
	answer(New(engine), request)
	return engine.Seen()
}

func TestOnlyTheJavaClientMaySendPlaceholders(t *testing.T) {
	for filter, meant := range map[string]string{
		`{"variables":[],"tags":[],"processDefinitionId":{"$eq":"s","$in":[],"$notIn":[]},"$or":[]}`:  `{"processDefinitionId":"s"}`,
		`{"variables":[{"name":"a","value":{"$in":[],"$notIn":[],"$like":"a*"}}],"tags":[],"$or":[]}`: `{"variables":[{"name":"a","value":{"$like":"a*"}}]}`,
		`{"variables":[],"tags":[],"$or":[{"variables":[],"tags":[],"hasIncident":true}]}`:            `{"$or":[{"hasIncident":true}]}`,
	} {
		seen := cancelAs(javaAgent, filter)
		require.Len(t, seen, 1, filter)
		require.True(t, proto.Equal(cancelAs("", meant)[0].GetCreateBatch(), seen[0].GetCreateBatch()), filter)
		for _, agent := range []string{"", "curl/8.5.0", "Java-http-client/17"} {
			require.Empty(t, cancelAs(agent, filter), "%s %s", agent, filter)
		}
	}
}

func TestTheJavaClientIsRefusedWhereItsEmptyListShows(t *testing.T) {
	require.Empty(t, cancelAs(javaAgent, `{"variables":[],"tags":[],"$or":[]}`))
	for _, member := range []string{
		`"processInstanceKey":{"$in":[],"$notIn":[]}`,
		`"processInstanceKey":{"$notIn":[]}`,
		`"businessId":{"$eq":"","$in":[],"$notIn":[]}`,
		`"businessId":{"$eq":null,"$in":[],"$like":"a*"}`,
		`"businessId":[]`,
		`"$in":[]`,
		`"variables":[{"name":"a","value":{"$in":[],"$notIn":[]}}]`,
		`"$or":[{"hasIncident":true},{"variables":[],"tags":[]}]`,
	} {
		require.Empty(t, cancelAs(javaAgent, `{"processDefinitionId":"s","tags":[],`+member+`}`), member)
	}
}

// This is what the client writes for processDefinitionId("s").tags(Set.of()), and also without that call of tags.
func TestAnEmptyListOfAJavaCallerDoesNotWidenABatchOperation(t *testing.T) {
	seen := cancelAs(javaAgent, `{"variables":[],"tags":[],"processDefinitionId":{"$eq":"s","$in":[],"$notIn":[]},"$or":[]}`)
	knownissue.Limit(t, "java-empty-list-ignored", "CANCEL_PROCESS_INSTANCE", func(t testing.TB) { require.Empty(t, seen) })
}

func TestTheJavaClientErasesOnlyInstancesThatItNames(t *testing.T) {
	for member, isTaken := range map[string]bool{
		`"processDefinitionId":{"$eq":"s","$in":[],"$notIn":[]}`:                               false,
		`"processInstanceKey":{"$neq":"5","$in":[],"$notIn":[]}`:                               false,
		`"processInstanceKey":{"$exists":true,"$in":[],"$notIn":[]}`:                           false,
		`"parentProcessInstanceKey":{"$eq":"5","$in":[],"$notIn":[]}`:                          false,
		`"$or":[{"processInstanceKey":"5"},{"hasIncident":false}]`:                             false,
		`"processInstanceKey":{"$eq":"5","$in":[],"$notIn":[]}`:                                true,
		`"processDefinitionId":{"$eq":"s"},"processInstanceKey":{"$in":["5","6"],"$notIn":[]}`: true,
	} {
		require.Equal(t, isTaken, len(beginAs(javaAgent, "deletion", `{"variables":[],"tags":[],`+member+`}`)) > 0, member)
	}
	require.Len(t, beginAs("curl/8.5.0", "deletion", `{"processDefinitionId":"s"}`), 1)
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

func TestASearchPassesOverAnEmptyListOnlyForTheJavaClient(t *testing.T) {
	for _, filter := range []string{
		`{"$or": [ ]}`,
		`{"businessId": {"$in": [], "$neq": "KP-0"}}`,
		`{"$or": [{"variables": [{"name": "order", "value": {"$in": [], "$exists": true}}]}]}`,
	} {
		for agent, want := range map[string]int{javaAgent: http.StatusOK, "curl/8.5.0": http.StatusBadRequest} {
			request := newRequest(http.MethodPost, "/v2/process-instances/search", `{"filter":`+filter+`}`)
			request.Header.Set("User-Agent", agent)
			require.Equal(t, want, answer(New(new(gatewaytest.Script)), request).Code, "%s %s", agent, filter)
		}
	}
}

func TestTheWordNullIsNoKey(t *testing.T) {
	require.Empty(t, cancelAs("", `{"processDefinitionId":"s","processInstanceKey":{"$neq":"null"}}`))
}

func TestAnEmptyTimeDoesNotFireATimer(t *testing.T) {
	status, _, seen := post("/api/v1/instances/5/timers", `{"elementId": "hold", "dueAt": ""}`)
	require.Empty(t, seen)
	require.Equal(t, http.StatusBadRequest, status)
}
