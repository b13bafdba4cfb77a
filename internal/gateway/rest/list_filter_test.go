package rest

import (
	"context"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestClusterVariablesAreFilteredWithOperators(t *testing.T) {
	h := New(gatewaytest.Func(func(_ context.Context, _ *api.Request, done func(*api.Response)) {
		done(&api.Response{Result: &api.Response_ClusterVariables{ClusterVariables: &api.ClusterVariables{Items: []*api.ClusterVariable{
			{Name: "limit", Value: []byte("7")}, {Name: "region", Value: []byte(`"north"`)},
		}}}})
	}))
	for filter, found := range map[string]int{
		`{"name":"limit"}`: 1, `{"name":{"$eq":"limit","$in":[]}}`: -1, `{"name":{"$eq":"limit"}}`: 1, `{"name":{"$neq":"limit"}}`: 1,
		`{"name":{"$in":["limit","region","x"]}}`: 2, `{"name":{"$like":"re*"},"value":{"$eq":"7"}}`: 0, `{"tenantId":{"$exists":false}}`: 2,
		`{"scope":{"$eq":"GLOBAL"},"name":null}`: 2, `{"name":{"$is":"limit"}}`: -1, `{"name":7}`: -1,
	} {
		w := answer(h, newRequest("POST", "/v2/cluster-variables/search", `{"filter":`+filter+`}`))
		if found < 0 {
			require.Equal(t, 400, w.Code, filter)
			continue
		}
		var page struct{ Items []any }
		require.NoError(t, json.Unmarshal(w.Body.Bytes(), &page))
		require.Equal(t, []int{200, found}, []int{w.Code, len(page.Items)}, filter)
	}
}

func TestWaitStatesAreSearchedInOneInstanceHoweverThatIsNamed(t *testing.T) {
	var asked uint64
	h := New(gatewaytest.Func(func(_ context.Context, req *api.Request, done func(*api.Response)) {
		asked = req.GetGetInstance().GetInstanceKey()
		done(&api.Response{Result: &api.Response_Instance{Instance: new(api.Instance)}})
	}))
	for member, code := range map[string]int{`"7"`: 200, `7`: 200, `{"$eq":"7"}`: 200, `{"$in":["7"]}`: 200, `{"$in":["7","8"]}`: 400, `{"$neq":"7"}`: 400, `null`: 400} {
		asked = 0
		w := answer(h, newRequest("POST", "/v2/element-instances/wait-states/search", `{"filter":{"elementId":{"$like":"a*"},"processInstanceKey":`+member+`}}`))
		require.Equal(t, code, w.Code, member)
		require.Equal(t, code == 200, asked == 7, member)
	}
}

func TestAReplyIsReadAlthoughALaterReleaseHasFilledAMember(t *testing.T) {
	var v Variable
	require.NoError(t, json.Unmarshal([]byte(`{"name":"a","metadata":"new"}`), &v))
	require.Equal(t, "a", v.Name)
}
