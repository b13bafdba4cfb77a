package rest

import (
	"encoding/json"
	"net/http"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// refusalOf requires that a request is refused before the backend sees it.
func refusalOf(t *testing.T, method, path, body string) string {
	w := answer(withStore(t, new(gatewaytest.Script)), newRequest(method, regexp.MustCompile(`\{\w+\}`).ReplaceAllString(path, "1"), body))
	require.Equal(t, http.StatusBadRequest, w.Code, "%s %s %s", method, path, body)
	var p Problem
	require.NoError(t, json.Unmarshal(w.Body.Bytes(), &p))
	return p.Detail
}

// withStrayMember returns one text for each object that a type has at any depth. In it that object has the member "stray".
func withStrayMember(t *testing.T, typ reflect.Type) (texts []string) {
	switch {
	case typ.Kind() == reflect.Pointer:
		return withStrayMember(t, typ.Elem())
	case typ.Kind() == reflect.Slice:
		return list(withStrayMember(t, typ.Elem()), func(item string) string { return "[{}, " + item + "]" })
	case typ.Kind() == reflect.Map:
		return []string{`{"stray": null}`}
	case typ.Kind() != reflect.Struct || !isHonoured(typ):
		return nil
	}
	members, plain := membersOf(typ)
	require.True(t, plain, typ)
	for _, m := range members {
		for _, inner := range withStrayMember(t, m.typ) {
			texts = append(texts, "{"+m.label+inner+"}")
		}
	}
	return append(texts, `{"stray": null}`)
}

func TestEveryRouteRefusesAnUnknownNameAtEveryDepth(t *testing.T) {
	short.Skip(t)
	for _, route := range routes {
		require.Contains(t, refusalOf(t, route.method, route.path+"?stray=1", ""), `"stray"`)
		switch body := route.request.body; body {
		case nil, reflect.TypeFor[deploymentForm]():
		case reflect.TypeFor[documentForm](), reflect.TypeFor[documentsForm]():
			metadata, _, _ := strings.Cut(body.Field(1).Tag.Get("json"), ",")
			for _, name := range []string{metadata, "stray"} {
				for _, text := range withStrayMember(t, reflect.TypeFor[metadataRequest]()) {
					form := "--part\nContent-Disposition: form-data; name=" + name + "\n\n" + text + "\n--part--"
					require.Contains(t, refusalOf(t, route.method, route.path, form), "stray", "%s %s", route.path, form)
				}
			}
		default:
			for _, text := range withStrayMember(t, body) {
				require.Contains(t, refusalOf(t, route.method, route.path, text), "stray", "%s %s", route.path, text)
			}
		}
	}
}

func TestRefusalNamesTheMemberAndTheNearestOne(t *testing.T) {
	for _, c := range []struct{ path, body, want string }{
		{"/v2/jobs/1/completion", `{"variable": {"kg": 12}}`, `there is no member "variable": did you mean variables?`},
		{"/v2/jobs/1/completion", `{"Variables": {"kg": 12}}`, `there is no member "Variables": did you mean variables?`},
		{"/v2/jobs/1/completion", `{"result": {"operationReference": 1}}`, `there is no member "result.operationReference"`},
		{"/v2/messages/publication", `{"name": "a", "correlation_key": "b"}`, `did you mean correlationKey?`},
		{"/v2/messages/publication", `{"name": "a", "ttl": 5}`, `"ttl": leave it out, or give one of name, correlationKey, timeToLive, messageId, variables, tenantId`},
		{"/v2/process-instances", `{"startInstructions": [{"elementId": "a"}, {"element": "b"}]}`, `"startInstructions[1].element": did you mean elementId?`},
		{"/v2/process-instances/search", `{"filters": {"state": "ACTIVE"}}`, `did you mean filter?`},
		{"/v2/process-instances/search", `{"filter": {"$or": [{"stat": []}]}}`, `"filter.stat": did you mean state?`},
		{"/v2/process-instances/search", `{"filter": {"state": {"$inn": []}}}`, `did you mean $in?`},
		{"/v2/process-instances/search", `{"filter": {"variables": [{"name": "a", "value": "1", "not": true}]}}`, `"filter.variables[0].not"`},
		{"/v2/user-tasks/search", `{"includeVariables": true}`, `includeVariables is not implemented`},
		{"/v2/tenants/search", `{"page": {"after": "x"}}`, `page.after is not implemented`},
		{"/v2/variables/search?truncateValue=false", `{}`, `did you mean truncateValues?`},
		{"/v2/variables/search?truncateValues=true&truncateValues=false", `{}`, `more than once`},
	} {
		require.Contains(t, refusalOf(t, "POST", c.path, c.body), c.want)
	}
}

func TestEveryMemberOfCamundasRequestsIsKnown(t *testing.T) {
	text, err := os.ReadFile("testdata/camunda-members.txt")
	require.NoError(t, err)
	for line := range strings.Lines(string(text)) {
		words := strings.Fields(line)
		if words[0] == "#" || words[1] == "/v2/deployments" {
			continue
		}
		at := slices.IndexFunc(routes, func(r route) bool { return r.method == words[0] && r.path == words[1] })
		for _, name := range words[2:] {
			if parameter, inQuery := strings.CutPrefix(name, "?"); inQuery {
				require.Contains(t, routes[at].request.query, parameter, line)
			} else if name != operationReference {
				require.True(t, hasMember(routes[at].request.body, strings.Split(name, ".")), "%s lacks %s", words[1], name)
			}
		}
	}
}

func hasMember(t reflect.Type, path []string) bool {
	if len(path) == 0 || !isHonoured(t) {
		return true
	} else if t.Kind() != reflect.Struct {
		return hasMember(t.Elem(), path)
	}
	m := memberNamed(plainMembersOf(t), []byte(path[0]))
	return m != nil && hasMember(m.typ, path[1:])
}

func BenchmarkDecodeStart(b *testing.B) {
	body := []byte(`{"processDefinitionId":"shipment","processDefinitionVersion":-1,"startInstructions":[],"tenantId":"<default>","variables":{"id":"S-1","items":[1,2,3],"to":{"city":"Oslo"}}}`)
	for b.Loop() {
		if err := unmarshal(body, new(startRequest)); err != nil {
			b.Fatal(err)
		}
	}
}
