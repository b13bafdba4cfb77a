package rest

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
)

// A document is as much of OpenAPI as the tests hold the routes to.
type document struct {
	Paths map[string]map[string]struct {
		Parameters  []struct{ Name, In string }
		RequestBody content
		Responses   map[string]content
	}
	Components struct{ Schemas map[string]schema }
}

type content struct {
	Content map[string]struct{ Schema schema }
}

type schema struct {
	Ref             string `json:"$ref"`
	Type            any
	Format, Pattern string
	Items           *schema
	AnyOf           []schema
	Properties      map[string]schema
	Required        []string
}

func servedDocument(t *testing.T) (d document) {
	w := answer(New(new(gatewaytest.Script)), newRequest("GET", "/openapi.json", ""))
	require.NoError(t, json.Unmarshal(w.Body.Bytes(), &d))
	return d
}

func (d document) requireDescribes(t *testing.T, r *http.Request, body string, w *httptest.ResponseRecorder) {
	op := d.Paths[r.Pattern][strings.ToLower(r.Method)]
	for name := range r.URL.Query() {
		require.Contains(t, op.Parameters, struct{ Name, In string }{name, "query"})
	}
	var sent map[string]any
	if json.Unmarshal([]byte(body), &sent) == nil && w.Code < 300 {
		for _, name := range d.resolve(op.RequestBody.Content[jsonType].Schema).Required {
			require.Contains(t, sent, name, "the route does without a member that is documented as required")
		}
	}
	require.Contains(t, op.Responses, strconv.Itoa(w.Code))
	if w.Header().Get("Content-Type") == xmlType {
		require.Contains(t, op.Responses[strconv.Itoa(w.Code)].Content, xmlType)
	} else if w.Header().Get("Content-Disposition") != "" {
		require.Contains(t, op.Responses[strconv.Itoa(w.Code)].Content, "*/*")
	} else if w.Body.Len() > 0 {
		var got any
		require.NoError(t, json.Unmarshal(w.Body.Bytes(), &got))
		d.requireMatch(t, op.Responses[strconv.Itoa(w.Code)].Content[w.Header().Get("Content-Type")].Schema, got)
	}
}

func (d document) resolve(s schema) schema {
	if name, ok := strings.CutPrefix(s.Ref, "#/components/schemas/"); ok {
		return d.Components.Schemas[name]
	}
	return s
}

func (d document) requireMatch(t *testing.T, s schema, value any) {
	if len(s.AnyOf) == 2 && value == nil { // The document uses it only for an object that may be null.
		s = s.AnyOf[1]
	} else if len(s.AnyOf) == 2 {
		s = s.AnyOf[0]
	}
	s = d.resolve(s)
	kind := "null"
	switch v := value.(type) {
	case bool:
		kind = "boolean"
	case float64:
		kind = "integer"
	case string:
		kind = "string"
		require.Regexp(t, s.Pattern, v)
		if s.Format == "date-time" {
			_, err := time.Parse("2006-01-02T15:04:05.000Z07:00", v)
			require.NoError(t, err)
		}
	case []any:
		kind = "array"
		for _, item := range v {
			d.requireMatch(t, *s.Items, item)
		}
	case map[string]any:
		kind = "object"
		for _, name := range s.Required {
			require.Contains(t, v, name)
		}
		for name, member := range v {
			if s.Properties != nil {
				d.requireMatch(t, s.Properties[name], member)
			}
		}
	}
	require.Contains(t, fmt.Sprint(s.Type), kind, "%v", value)
}

var routeInProse = regexp.MustCompile("`(GET|POST|PUT|PATCH|DELETE) (/[^`?]*)")

func TestTheDocumentsAgreeOnTheRoutes(t *testing.T) {
	paths := servedDocument(t).Paths
	named := func(file string) (routes []string) {
		text, err := os.ReadFile("../../../docs/" + file)
		require.NoError(t, err)
		for _, match := range routeInProse.FindAllStringSubmatch(string(text), -1) {
			require.Contains(t, paths[match[2]], strings.ToLower(match[1]), "%s names %s", file, match[0])
			routes = append(routes, match[1]+" "+match[2])
		}
		return routes
	}
	named("guarantees.md")
	named("coverage.md")
	explained := slices.Concat(named("api.md"), named("searches.md"), named("change-feed.md"))
	for _, route := range routes {
		require.Contains(t, explained, route.method+" "+route.path)
	}
	for _, route := range selfRoutes {
		require.Contains(t, explained, route.method+" "+route.path)
	}
}
