package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

// watched returns an endpoint that passes on what a node's OpenAPI document lists, and
// fails the test at its end if an operation that is due was never asked for.
func watched(d endpoint, due func(pattern string, operation any) bool) endpoint {
	var mux http.ServeMux
	var unused sync.Map
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: d.address})
	for path, methods := range read[struct{ Paths map[string]object }](d, "/openapi.json").Paths {
		for method, operation := range methods {
			pattern := strings.ToUpper(method) + " " + path
			if due(pattern, operation) {
				unused.Store(pattern, true)
			}
			mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
				unused.Delete(pattern)
				proxy.ServeHTTP(w, r)
			})
		}
	}
	mux.Handle("PUT /v2/clock", proxy) // Only `millrace dev` serves this, and no document lists it.
	server := httptest.NewServer(&mux)
	d.t.Cleanup(func() {
		server.Close()
		for pattern := range unused.Range {
			assert.Fail(d.t, fmt.Sprint(pattern, " was not tested"))
		}
	})
	return endpoint{t: d.t, address: server.Listener.Addr().String()}
}

func TestEveryRouteWorks(t *testing.T) {
	t.Parallel()
	d := watched(found(t, 3, "--backup-dir", t.TempDir(), "--documents", t.TempDir()).endpoint(2), func(string, any) bool { return true })
	definition := answer[rest.Deployment](d, deployment(orderModel)).Deployments[0].ProcessDefinition
	require.EqualValues(t, 1, definition.ProcessDefinitionVersion, "an unchanged file got a new version")
	o := order{ref: "o-1", hold: "PT1H"}
	start := post(object{"processDefinitionKey": definition.ProcessDefinitionKey, "variables": o.variables()}, "/v2/process-instances")
	key := answer[rest.Started](d, start).ProcessInstanceKey

	useViewRoutes(d, definition.ProcessDefinitionKey)
	require.Empty(t, answer[rest.RunStatistics](d, post(object{"processDefinitionId": "unknown"}, "/api/v1/statistics")).Groups)
	require.NotEmpty(t, read[rest.Explanation](d, "/api/v1/why?id=%d", key).Findings)
	useWaitStateRoutes(d, key)
	useJobRoutes(d, key)
	useEventRoutes(d, key, o)
	d.must(post(object{"elementId": d.waitOf(key, "TIMER").ElementID, "dueAt": "2999-01-01T00:00:00Z"}, "/api/v1/instances/%d/timers", key))
	require.EqualValues(t, "2999-01-01T00:00:00.000Z", d.waitOf(key, "TIMER").DueAt)
	d.must(post(nil, "/v2/process-instances/%d/cancellation", key))
	require.Equal(t, "TERMINATED", d.instance(key).State)
	require.Equal(t, requireFolds(d, key)[2:5], read[rest.Journal](d, "/api/v1/instances/%d/journal?from=3&limit=3", key).Events)
	require.Equal(t, []rest.Key{key}, d.census())
	useNodeRoutes(d)
	useRepairRoutes(d)
	useBatchRoutes(d)
	useOperatorRoutes(d)
	useDecisionRoutes(d)
	useFormRoutes(d)
	useLookUpRoutes(d)
	useAdHocRoutes(d)
	useDocumentRoutes(d)
	useJobLimitRoutes(d)
	useHistoryRoutes(d)
	useConditionalRoute(d)
	useTenantRoutes(d)
	useClusterVariableRoutes(d)
	backup := answer[rest.Backup](d, post(nil, "/api/v1/backups")).ID
	await(t, "the backup is complete", func() bool { return read[rest.Backup](d, "/api/v1/backups/%d", backup).State == "COMPLETE" })
}

func useJobRoutes(d endpoint, key rest.Key) {
	job := d.nextJob("o-1")
	require.Equal(d.t, "O-1", job.Variables["label"])
	d.must(post(object{"retries": 2}, "/v2/jobs/%d/failure", job.JobKey))
	d.must(post(object{"errorCode": "too-heavy"}, "/v2/jobs/%d/error", job.JobKey))
	d.must(write("PATCH", object{"changeset": object{"retries": 7}}, "/v2/jobs/%d", job.JobKey))
	incident := d.waitOf(key, "INCIDENT")
	d.must(write("PUT", object{"variables": object{"label": "HEAVY"}, "local": true}, "/v2/element-instances/%d/variables", incident.ElementInstanceKey))
	d.must(post(nil, "/v2/incidents/%d/resolution", incident.Key))
	job = d.nextJob("o-1")
	require.Equal(d.t, []any{7, "HEAVY"}, []any{job.Retries, job.Variables["label"]})
	d.must(completion(job.JobKey))
}

func useEventRoutes(d endpoint, key rest.Key, o order) {
	remark := post(object{"name": "remark"}, "/api/v1/instances/%d/messages", key)
	d.must(remark)
	require.Equal(d.t, 1, causedBy(d.journal(key), remark.id))

	signal := answer[rest.Broadcast](d, post(object{"signalName": "recall-o-1"}, "/v2/signals/broadcast")).SignalKey
	await(d.t, "the signal is complete", func() bool { return read[object](d, "/api/v1/signals/%d", signal)["complete"] == true })
	require.EqualValues(d.t, 1, read[object](d, "/api/v1/signals/%d", signal)["delivered"])

	message := answer[rest.Published](d, o.payment(object{"price": 2})).MessageKey
	await(d.t, "the message is delivered", func() bool { return read[object](d, "/api/v1/messages/%d", message)["state"] == "DELIVERED" })
	require.Contains(d.t, d.must(get("/api/v1/messages/%d", message)).body, fmt.Sprint(key))
}

func useDocumentRoutes(d endpoint) {
	tracked := answer[rest.Started](d, post(object{"processDefinitionId": "order", "businessId": "tracked"}, "/v2/process-instances")).ProcessInstanceKey
	require.Equal(d.t, tracked, read[rest.FirstPage](d, "/api/v1/journal?businessId=tracked&processDefinitionId=order").ProcessInstanceKey)
	scan := file{"scan.txt", []byte("due: 12")}
	one := answer[rest.DocumentReference](d, upload("/v2/documents", "file", scan))
	require.Len(d.t, answer[rest.UploadedDocuments](d, upload("/v2/documents/batch", "files", scan, scan)).CreatedDocuments, 2)
	link, err := url.Parse(answer[rest.DocumentLink](d, post(nil, "/v2/documents/%s/links", one.DocumentID)).URL)
	require.NoError(d.t, err)
	require.Equal(d.t, "due: 12", d.must(get("%s", link.Path)).body)
	require.Equal(d.t, "due: 12", d.must(get("/v2/documents/%s", one.DocumentID)).body)
	d.must(write("DELETE", nil, "/v2/documents/%s", one.DocumentID))
	require.Equal(d.t, http.StatusNotFound, d.send(get("%s", link.Path)).status)
}

func useJobLimitRoutes(d endpoint) {
	d.must(write("PUT", object{"perSecond": 50}, "/api/v1/job-limits/weigh"))
	require.Contains(d.t, d.must(get("/api/v1/job-limits")).body, "weigh")
	d.must(write("DELETE", nil, "/api/v1/job-limits/weigh"))
	require.NotContains(d.t, d.must(get("/api/v1/job-limits")).body, "weigh")
	const quota = "/api/v1/quotas/<default>"
	d.must(write("PUT", object{"startsPerSecond": 5000}, quota))
	require.Contains(d.t, d.must(get("/api/v1/quotas")).body, "5000")
	d.must(write("DELETE", nil, quota))
	require.NotContains(d.t, d.must(get("/api/v1/quotas")).body, "5000")
	update := post(object{"filter": object{"type": "weigh"}, "changeset": object{"priority": 1}}, "/v2/jobs/batch-update")
	require.Equal(d.t, "UPDATE_JOB", answer[rest.BatchCreated](d, update).BatchOperationType)
}

func useWaitStateRoutes(d endpoint, key rest.Key) {
	element := `"elementId":"` + d.waitOf(key, "JOB").ElementID + `"`
	search := post(object{"filter": object{"processInstanceKey": key}}, "/v2/element-instances/wait-states/search")
	require.Contains(d.t, d.must(search).body, element)
	require.Contains(d.t, d.must(get("/v2/process-instances/%d/statistics/wait-states", key)).body, element)
}

func useClusterVariableRoutes(d endpoint) {
	for _, scope := range []string{"/v2/cluster-variables/global", "/v2/cluster-variables/tenants/acme"} {
		d.must(post(object{"name": "port", "value": "Oslo"}, "%s", scope))
		d.must(write("PUT", object{"value": "Bergen"}, "%s/port", scope))
		require.Equal(d.t, `"Bergen"`, read[rest.ClusterVariable](d, "%s/port", scope).Value)
		require.Contains(d.t, d.must(post(nil, "/v2/cluster-variables/search")).body, "Bergen")
		d.must(write("DELETE", nil, "%s/port", scope))
		require.Equal(d.t, 404, d.send(get("%s/port", scope)).status)
	}
}

func useNodeRoutes(d endpoint) {
	d.must(get("/cluster/v2/status"))
	for path, want := range map[string]string{
		"/": "Millrace", "/healthz": "alive", "/readyz": "ready", "/openapi.json": `"openapi":"3.1.0"`,
		"/metrics": `millrace_request_seconds_count{operation="start"}`, "/debug/pprof/": "goroutine",
		"/v2/topology": `"clusterSize":3`, "/api/v1/shards/1/replica": `"waitsFor":[]`, "/api/v1/shards/1/digest": `"applied":`,
	} {
		require.Contains(d.t, d.must(get("%s", path)).body, want)
	}
	const month = 30 * 24 * 3600 * 1000
	d.must(write("PATCH", object{"retention": month}, "/api/v1/settings"))
	require.EqualValues(d.t, month, *read[rest.Settings](d, "/api/v1/settings").Retention)
	require.Contains(d.t, d.send(post(nil, "/api/v1/shards/1/accept-data-loss")).body, "INVALID_STATE")
	require.Contains(d.t, d.must(get("/api/v1/cluster/promotion")).body, "not of a standby")
	require.Contains(d.t, d.must(post(object{"acceptDataLoss": true}, "/api/v1/cluster/promotion")).body, "not of a standby")
	require.Contains(d.t, d.must(post(nil, "/api/v1/cluster/founding")).body, `"cluster":"`)
	require.Contains(d.t, d.must(post(nil, "/api/v1/shards/1/set-aside?command=12345")).body, `"command":"12345"`)
	require.Contains(d.t, d.send(post(nil, "/api/v1/nodes/1/drain")).body, "add a node before draining this one")
}
