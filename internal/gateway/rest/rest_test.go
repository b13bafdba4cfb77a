package rest

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/millrace-io/millrace/internal/gateway/documents"
	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func newRequest(method, target, body string) *http.Request {
	if strings.HasPrefix(body, "--part") {
		r := httptest.NewRequest(method, target, strings.NewReader(strings.ReplaceAll(body, "\n", "\r\n")))
		r.Header.Set("Content-Type", "multipart/form-data; boundary=part")
		return r
	}
	return httptest.NewRequest(method, target, strings.NewReader(body))
}

func answer(h http.Handler, r *http.Request) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	h.ServeHTTP(w, r)
	return w
}

// TestScripts plays the exchanges in testdata. Each shows what the engine got and
// what the client did, is held against the OpenAPI document, and together they
// must use every route.
//
//	http [id=IDEMPOTENCY-KEY] [engine=CODE]
//	METHOD TARGET
//	BODY
func TestScripts(t *testing.T) {
	document := servedDocument(t)
	succeeded := map[string]bool{}
	datadriven.Walk(t, "testdata/scripts", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			line, body, _ := strings.Cut(d.Input, "\n")
			method, target, _ := strings.Cut(line, " ")
			r := newRequest(method, strings.Replace(target, "{link}", sampleLink, 1), body)
			engine := new(gatewaytest.Script)
			var id, code string
			if d.MaybeScanArgs(t, "id", &id) {
				r.Header.Set(RequestIDHeader, id)
			}
			if d.MaybeScanArgs(t, "engine", &code) {
				engine.Failures = []api.Code{api.Code(api.Code_value[code])}
			}
			h := New(engine)
			if strings.HasSuffix(path, "documents") {
				h = withStore(t, engine)
			}
			w := answer(h, r)
			if len(engine.Seen()) > 0 {
				document.requireDescribes(t, r, body, w)
			}
			if w.Code < 300 {
				succeeded[r.Method+" "+r.Pattern] = true
			}
			return madeUp.ReplaceAllString(transcript(engine.Seen(), w), "$1$2$3…")
		})
	})
	for _, route := range routes {
		require.Contains(t, succeeded, route.method+" "+route.path)
	}
}

// madeUp matches what differs from run to run: a random name, and a link with its end.
var madeUp = regexp.MustCompile(`((?:id|object):"|"documentId":")[A-Z2-7]{26}|(document-links/)[\w-]+","expiresAt":"[^"]+|(sentinel:\{)[^}]+`)

// sampleLink is valid for the document that the fake engine finds.
var sampleLink = documents.Link(gatewaytest.SampleDocument(), time.UnixMilli(1<<45))

func withStore(t testing.TB, engine api.Backend) *Mux {
	m := New(engine)
	m.ServeDocuments(documents.New(documents.Config{
		Store: gatewaytest.Store{}, Backend: engine, MaxBytes: 1 << 10, SpoolDir: t.TempDir(), Logger: slog.New(slog.DiscardHandler), Cluster: func() string { return "cluster" },
		SentinelFile: filepath.Join(t.TempDir(), "sentinel"), Shards: func() []uint64 { return nil },
		Peers: func(context.Context, uint64) (<-chan api.StoreCheck_Vote, int) {
			votes := make(chan api.StoreCheck_Vote, 1)
			votes <- api.StoreCheck_SHARED_AND_ADMITTED
			return votes, 1
		},
	}))
	return m
}

func transcript(seen []*api.Request, w *httptest.ResponseRecorder) string {
	var out bytes.Buffer
	for _, req := range seen {
		// prototext varies its spacing on purpose.
		fmt.Fprintln(&out, "engine:", strings.Join(strings.Fields(prototext.MarshalOptions{}.Format(req)), " "))
	}
	fmt.Fprint(&out, w.Code)
	for _, name := range []string{"Content-Type", "Retry-After", "Allow"} {
		if value := w.Header().Get(name); value != "" {
			fmt.Fprintf(&out, " %s=%s", name, value)
		}
	}
	return out.String() + "\n" + w.Body.String()
}

func TestOversizedBodiesAreRefused(t *testing.T) {
	engine := new(gatewaytest.Script)
	h := New(engine)
	for _, excess := range []int{1, 4 << 20} {
		signal := `{"signalName":"s","variables":{"a":"` + strings.Repeat("x", api.DefaultRequestVariables+excess) + `"}}`
		require.Equal(t, 413, answer(h, newRequest("POST", "/v2/signals/broadcast", signal)).Code)
		form := "--part\nContent-Disposition: form-data; name=resources; filename=a\n\n" + strings.Repeat("x", api.MaxDeployment+excess) + "\n--part--"
		require.Equal(t, 413, answer(h, newRequest("POST", "/v2/deployments", form)).Code)
	}
	require.Empty(t, engine.Seen())
}

func TestEveryCodeHasAStatus(t *testing.T) {
	for code, name := range api.Code_name {
		_, ok := statuses[api.Code(code)]
		require.Equal(t, api.Code(code) != api.Code_OK, ok, name)
	}
}

func TestKeysSurviveARoundTrip(t *testing.T) {
	for _, text := range []string{`"9223372036854775806"`, `9223372036854775806`} {
		var key Key
		require.NoError(t, json.Unmarshal([]byte(text), &key))
		sent, err := json.Marshal(key)
		require.NoError(t, err)
		require.Equal(t, `"9223372036854775806"`, string(sent))
	}
}

func TestAPageOfAnotherSiteCannotWrite(t *testing.T) {
	for site, want := range map[string]int{"same-origin": 204, "same-site": 403, "cross-site": 403} {
		r := newRequest("POST", "/v2/process-instances/7/cancellation", "")
		r.Header.Set("Sec-Fetch-Site", site)
		require.Equal(t, want, answer(New(new(gatewaytest.Script)), r).Code, site)
	}
}

func TestAnAnswerIsWithheldFromALapsedCredential(t *testing.T) {
	ctx, end := context.WithCancelCause(t.Context())
	engine := gatewaytest.Func(func(_ context.Context, _ *api.Request, done func(*api.Response)) {
		end(api.ErrCredentialLapsed)
		done(&api.Response{Result: &api.Response_Jobs{Jobs: &api.Jobs{Jobs: []*api.Job{{Variables: []byte(`{"a":"secret"}`)}}}}})
	})
	w := answer(New(engine), newRequest("POST", "/v2/jobs/activation", `{"type":"j","timeout":1,"maxJobsToActivate":1}`).WithContext(ctx))
	require.Equal(t, http.StatusGatewayTimeout, w.Code)
	require.NotContains(t, w.Body.String(), "secret")
}

func TestMembersThatAskForUniquenessAreRefused(t *testing.T) {
	for _, c := range []struct{ method, path, body, used, unused string }{
		{"POST", "/v2/messages/publication", `{"name":"m","businessId":%s}`, `"order-1"`, `null`},
		{"POST", "/v2/process-instances", `{"processDefinitionId":"p","versionTag":%s}`, `"stable"`, `null`},
		{"POST", "/v2/process-instances", `{"processDefinitionId":"p","processDefinitionVersionTag":%s}`, `"stable"`, `""`},
		{"POST", "/v2/messages/correlation", `{"name":"m","businessId":%s}`, `"order-1"`, `""`},
		{"POST", "/v2/jobs/5/completion", `{"businessId":%s}`, `"order-1"`, `null`},
	} {
		engine := new(gatewaytest.Script)
		w := answer(New(engine), newRequest(c.method, c.path, fmt.Sprintf(c.body, c.used)))
		require.Contains(t, w.Body.String(), "is not implemented", c)
		require.Empty(t, engine.Seen(), c)

		answer(New(engine), newRequest(c.method, c.path, fmt.Sprintf(c.body, c.unused)))
		require.NotEmpty(t, engine.Seen(), c)
	}
}

// A watchedRecorder ends its request's context when it is asked to watch the client, as if that had already left.
type watchedRecorder struct {
	*httptest.ResponseRecorder
	leave context.CancelFunc
}

func (w watchedRecorder) WatchClient() { w.leave() }

// Otherwise a worker that has gone would still be leased jobs.
func TestTheEngineLearnsThatTheClientOfALongWaitHasLeft(t *testing.T) {
	for target, body := range map[string]string{
		"/v2/jobs/activation":   `{"type":"j","timeout":1,"maxJobsToActivate":1}`,
		"/v2/process-instances": `{"processDefinitionId":"p","awaitCompletion":true}`,
	} {
		ctx, leave := context.WithCancel(t.Context())
		var learned error
		engine := gatewaytest.Func(func(ctx context.Context, req *api.Request, done func(*api.Response)) {
			learned = ctx.Err()
			done(gatewaytest.Sample(req))
		})
		New(engine).ServeHTTP(watchedRecorder{httptest.NewRecorder(), leave}, newRequest("POST", target, body).WithContext(ctx))
		require.ErrorIs(t, learned, context.Canceled, target)
	}
}

func TestAKeyThatTwoInstancesShareIsRefused(t *testing.T) {
	engine := gatewaytest.Func(func(_ context.Context, req *api.Request, done func(*api.Response)) {
		response := gatewaytest.Sample(req)
		found := response.GetFound()
		found.Items = append(found.Items[:1], &api.Item{Instance: &api.View{InstanceKey: 8}})
		done(response)
	})
	require.Equal(t, 409, answer(New(engine), newRequest("GET", "/v2/element-instances/7", "")).Code)
}
