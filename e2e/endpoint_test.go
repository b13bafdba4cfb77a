package e2e

import (
	"bytes"
	"cmp"
	"crypto/rand"
	_ "embed"
	"encoding/json"
	"fmt"
	"io"
	"mime/multipart"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// orderModel is the process "order": a job of the type in queue, then a message
// for ref with a signal beside it, a script, a gateway and a timer.
//
//go:embed testdata/order.bpmn
var orderModel string

var web = &http.Client{Timeout: hangTimeout, Transport: &http.Transport{MaxIdleConnsPerHost: 16}}

// An endpoint is one node's HTTP address.
type endpoint struct {
	t       *testing.T
	address string
	// login has the variables with which commands reach a secure node.
	login []string
	// tenant is named in each request, unless it is empty.
	tenant string
}

type request struct{ method, path, body, contentType, id string }

type response struct {
	status int
	header http.Header
	body   string
}

type object = map[string]any

func get(path string, args ...any) request {
	return request{method: "GET", path: fmt.Sprintf(path, args...)}
}

func write(method string, body object, path string, args ...any) request {
	data, _ := json.Marshal(body)
	return request{method, fmt.Sprintf(path, args...), string(data), "application/json", rand.Text()}
}

func post(body object, path string, args ...any) request { return write("POST", body, path, args...) }

type file struct {
	name    string
	content []byte
}

func deployment(models ...string) request {
	var files []file
	for i, content := range models {
		files = append(files, file{fmt.Sprintf("file-%d.bpmn", i+1), []byte(content)})
	}
	return deploymentOf(files...)
}

func deploymentOf(files ...file) request { return upload("/v2/deployments", "resources", files...) }

func upload(path, partName string, files ...file) request {
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	for _, f := range files {
		part, _ := form.CreateFormFile(partName, f.name)
		_, _ = part.Write(f.content)
	}
	_ = form.Close()
	return request{"POST", path, body.String(), form.FormDataContentType(), rand.Text()}
}

// try makes one attempt. Without a reply the status is zero.
func (d endpoint) try(r request) response {
	req, err := http.NewRequestWithContext(d.t.Context(), r.method, "http://"+d.address+r.path, bytes.NewBufferString(r.body))
	if err != nil {
		panic(err)
	}
	req.Header.Set("Content-Type", r.contentType)
	req.Header.Set(rest.RequestIDHeader, r.id)
	if d.tenant != "" {
		req.Header.Set(api.TenantHeader, d.tenant)
	}
	resp, err := web.Do(req)
	if err != nil {
		return response{body: err.Error()}
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err != nil {
		return response{body: err.Error()}
	}
	return response{resp.StatusCode, resp.Header, string(body)}
}

// final reports whether the contract leaves a client no reason to send the request again.
func (r response) final() bool { return r.status != 0 && r.status != 503 && r.status != 504 }

// send repeats a request until its answer is final.
func (d endpoint) send(r request) (resp response) {
	d.t.Helper()
	await(d.t, r.method+" "+r.path+" is answered", func() bool {
		resp = d.try(r)
		return resp.final()
	})
	return resp
}

func (d endpoint) must(r request) response {
	d.t.Helper()
	resp := d.send(r)
	require.Less(d.t, resp.status, 300, "%s %s: %s", r.method, r.path, resp.body)
	return resp
}

func decode[T any](t *testing.T, text string) (value T) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(text), &value), text)
	return value
}

func answer[T any](d endpoint, r request) T {
	d.t.Helper()
	return decode[T](d.t, d.must(r).body)
}

func read[T any](d endpoint, path string, args ...any) T {
	d.t.Helper()
	return answer[T](d, get(path, args...))
}

func (d endpoint) cluster() rest.Cluster { return read[rest.Cluster](d, "/api/v1/cluster") }

func (d endpoint) instance(key rest.Key) rest.Instance {
	return read[rest.Instance](d, "/api/v1/instances/%d", key)
}

func (d endpoint) journal(key rest.Key) (events []rest.Event) {
	for {
		page := read[rest.Journal](d, "/api/v1/instances/%d/journal?from=%d", key, len(events)+1)
		events = append(events, page.Events...)
		if len(events) >= int(page.JournalVersion) {
			return events
		}
		require.NotEmpty(d.t, page.Events)
	}
}

// census lists every instance of every shard.
func (d endpoint) census() (all []rest.Key) {
	for _, shard := range d.cluster().Shards {
		for after := rest.Key(0); ; after = all[len(all)-1] {
			page := read[rest.Keys](d, "/api/v1/shards/%d/instances?after=%d", shard.ID, after).Keys
			if len(page) == 0 {
				break
			}
			all = append(all, page...)
		}
	}
	return all
}

// waitOf returns an instance's wait of a kind, once it has one.
func (d endpoint) waitOf(key rest.Key, kind string) (found rest.Wait) {
	d.t.Helper()
	await(d.t, fmt.Sprintf("instance %d waits for a %s", key, kind), func() bool {
		waits := d.instance(key).Waits
		at := slices.IndexFunc(waits, func(w rest.Wait) bool { return w.Kind == kind })
		if at >= 0 {
			found = waits[at]
		}
		return at >= 0
	})
	return found
}

func (d endpoint) awaitState(key rest.Key, state string) {
	d.t.Helper()
	await(d.t, fmt.Sprintf("instance %d is %s", key, state), func() bool { return d.instance(key).State == state })
}

// causedBy counts the events of a journal that stand for a request.
func causedBy(events []rest.Event, requestID string) (n int) {
	for _, e := range events {
		if e.RequestID == requestID {
			n++
		}
	}
	return n
}

// An order is the variables of an instance of orderModel.
type order struct{ ref, queue, hold string }

func (o order) variables() object {
	return object{"ref": o.ref, "queue": cmp.Or(o.queue, o.ref), "count": 3, "hold": cmp.Or(o.hold, "PT0.01S")}
}

func (o order) start() request {
	return post(object{"processDefinitionId": "order", "variables": o.variables()}, "/v2/process-instances")
}

func (o order) payment(variables object) request {
	return post(object{"name": "paid", "correlationKey": o.ref, "timeToLive": 3_600_000, "variables": variables}, "/v2/messages/publication")
}

func (d endpoint) start(o order) rest.Key {
	return answer[rest.Started](d, o.start()).ProcessInstanceKey
}

func completion(job rest.Key) request {
	return post(object{"variables": object{"packed": true, "label": "local"}}, "/v2/jobs/%d/completion", job)
}

// pack completes an order's job.
func (d endpoint) pack(key rest.Key) { d.must(completion(d.waitOf(key, "JOB").Key)) }

// finish takes an order that waits for its job to its end.
func (d endpoint) finish(key rest.Key, o order) {
	d.pack(key)
	d.must(o.payment(object{"price": 2}))
	d.awaitState(key, "COMPLETED")
}

type job struct {
	JobKey, ProcessInstanceKey rest.Key
	Retries                    int
	Variables                  object
}

func (d endpoint) activate(queue string, wait int) []job {
	ask := object{"type": queue, "timeout": 30_000, "maxJobsToActivate": 8, "requestTimeout": wait}
	return answer[struct{ Jobs []job }](d, post(ask, "/v2/jobs/activation")).Jobs
}

func (d endpoint) nextJob(queue string) job {
	d.t.Helper()
	var jobs []job
	await(d.t, "there is a job of type "+queue, func() bool {
		jobs = d.activate(queue, 1000)
		return len(jobs) > 0
	})
	require.Len(d.t, jobs, 1)
	return jobs[0]
}
