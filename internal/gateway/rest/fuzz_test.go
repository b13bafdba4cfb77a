package rest

import (
	"context"
	"encoding/json"
	"reflect"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"

	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func FuzzBodies(f *testing.F) {
	for i := range routes {
		for _, body := range []string{
			``,
			`{"processDefinitionId":"p","name":"m","signalName":"s","errorCode":"e","variables":{"a":[1,{"b":"\ud800"}],"millraceRequestId":"r"}}`,
			`{"processDefinitionKey":"9223372036854775807","timeToLive":9223372036854775807,"name":"m","retryBackOff":9223372036854775807}`,
			`{"type":"t","timeout":9223372036854775807,"maxJobsToActivate":1,"fetchVariable":["a"],"changeset":{"retries":1}}`,
			"--part\nContent-Disposition: form-data; name=resources; filename=\"a\xff.bpmn\"\n\n<x/>\n--part--",
			"--part\nContent-Disposition: form-data; name=file; filename=\"a\xff.pdf\"\n\nx\n--part\nContent-Disposition: form-data; name=metadata\n\n{\"fileName\":\"\\ud800\"}\n--part--",
			"--part\nContent-Disposition: form-data; name=files\nX-Document-Metadata: {\"processInstanceKey\":\"7\"}\n\nx\n--part--",
		} {
			f.Add(uint8(i), "r", body)
		}
	}
	var passed *api.Request
	h := withStore(f, gatewaytest.Func(func(_ context.Context, req *api.Request, done func(*api.Response)) {
		if req.GetStoreDocument().GetStep() != api.StoreDocument_ADMIT { // That comes before the body, and stores nothing.
			passed = req
		}
		done(gatewaytest.Sample(req))
	}))
	f.Fuzz(func(t *testing.T, index uint8, id, body string) {
		route := routes[int(index)%len(routes)]
		r := newRequest(route.method, strings.NewReplacer(tenantVariablesPath, "/v2/cluster-variables/tenants/%3Cdefault%3E", "{key}", "1", "{id}", "1", "{tenantId}", "acme", "{name}", "limit", "{link}", sampleLink).Replace(route.path), body)
		r.Header.Set(RequestIDHeader, id)
		passed = nil
		w := answer(h, r)
		statuses := []int{200, 201, 204, 400, 413}
		if strings.HasPrefix(route.path, documentsPath) && !strings.HasPrefix(body, "--part") && route.request.body != reflect.TypeFor[linkRequest]() {
			statuses = append(statuses, 415)
		}
		require.Contains(t, statuses, w.Code)
		require.True(t, w.Code == 204 || w.Header().Get("Content-Type") == xmlType || w.Header().Get("Content-Disposition") != "" || json.Valid(w.Body.Bytes()))
		require.Equal(t, w.Code < 300, passed != nil)
		if passed != nil {
			require.NoError(t, protorange.Range(passed.ProtoReflect(), func(path protopath.Values) error {
				requireSane(t, path.Path.String(), path.Index(-1).Value.Interface())
				return nil
			}))
		}
	})
}

// requireSane judges a field by its type, and so shares no code with the checks.
func requireSane(t *testing.T, field string, value any) {
	switch v := value.(type) {
	case string:
		limit := api.MaxName
		if strings.HasSuffix(field, "error_message") {
			limit = gateway.MaxErrorMessage
		}
		require.True(t, utf8.ValidString(v) && len(v) <= limit, field)
	case int32:
		require.Positive(t, v, field)
	case int64:
		require.True(t, -1 <= v && v <= gateway.MaxDuration, field)
	case uint64:
		require.Positive(t, int64(v), field)
	case []byte:
		if strings.HasSuffix(field, "variables") {
			var variables map[string]json.RawMessage
			require.NoError(t, json.Unmarshal(v, &variables))
			require.NotEmpty(t, variables)
			require.NotContains(t, variables, gateway.RequestIDVariable)
			require.True(t, utf8.Valid(v))
		}
	}
}
