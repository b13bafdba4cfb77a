package rest

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestWhatWouldBeMisreadIsRefused(t *testing.T) {
	const publish = "/v2/messages/publication"
	for name, r := range map[string]*http.Request{
		"half an id":       newRequest("POST", publish, `{"variables":{"a":"}"}, "name":"m","messageId":"a\ud83d"}`),
		"half a key":       newRequest("POST", publish, `{"name":"m","correlationKey":"\ude00\ud83d"}`),
		"half a name":      newRequest("POST", publish, `{"name":"m","variables":{"a":1,"\ud83d":1}}`),
		"half a repeat":    newRequest("POST", publish, `{"name":"m","variables":{"millraceRequestId":"\ud83d"}}`),
		"a semicolon":      newRequest("GET", "/api/v1/counts?processDefinitionKey=1;", ""),
		"a broken escape":  newRequest("GET", "/api/v1/counts?processDefinitionKey=1%", ""),
		"a cut deployment": newRequest("POST", "/v2/deployments", "--part\nContent-Disposition: form-data; name=resources; filename=a\n\nx\n--part\nContent-Disposition: form"),
		"a nested $or":     newRequest("POST", "/v2/process-instances/search", `{"filter":{"$or":[{"$or":[{}]}]},"sort":[{"field":"endDate"}]}`),
	} {
		engine := new(gatewaytest.Script)
		require.Equal(t, http.StatusBadRequest, answer(New(engine), r).Code, name)
		require.Empty(t, engine.Seen(), name)
	}
	whole := newRequest("POST", publish, `{"name":"\ud83d\ude00\\ud83d","variables" : {"cut":"\ud83d"}}`)
	require.Equal(t, http.StatusOK, answer(New(new(gatewaytest.Script)), whole).Code)
}

func TestAValueThatCanBeStoredCanBeExpected(t *testing.T) {
	const body = `{"variables":{"note":"thanks"},"expectedVariables":{"note":"thanks \ud83d"}}`
	for _, r := range []*http.Request{newRequest("PUT", "/v2/element-instances/1/variables", body), newRequest("POST", "/v2/user-tasks/1/completion", body)} {
		require.Equal(t, http.StatusNoContent, answer(New(new(gatewaytest.Script)), r).Code, r.URL)
	}
}

func TestAnyConditionOnTagsCanBeShown(t *testing.T) {
	shown := filterOf(api.Search_INSTANCES, []*api.Condition{{Field: api.FieldTags, Operator: api.Condition_PRESENT}})
	require.JSONEq(t, `{"tags":[{"$exists":true}]}`, string(shown))
}

func TestAnOrderThatIsNoLongerAwaitedIsNotCalledRefused(t *testing.T) {
	require.EqualValues(t, http.StatusGatewayTimeout, problemOfOrder(context.Canceled).Status)
}
