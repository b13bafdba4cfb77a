package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

func TestBadInputIsExplainedAndStoresNothing(t *testing.T) {
	t.Parallel()
	c := found(t, 3)
	d := c.endpoint(0)
	key := d.start(order{ref: "o-1"})
	job := d.waitOf(key, "JOB").Key
	journal := d.journal(key)
	before := c.digests()

	other := strings.Replace(orderModel, `process id="order"`, `process id="other"`, 1)
	spoilt := func(old, new string) request { return deployment(strings.ReplaceAll(other, old, new)) }
	raw := func(body string) request { return request{method: "POST", path: "/v2/process-instances", body: body} }
	huge := object{"filler": strings.Repeat("x", 1<<20)}
	for name, bad := range map[string]struct {
		request
		status int
		says   string
	}{
		"broken XML":          {spoilt("</process>", ""), 400, `^file-1\.bpmn:\d+: .*XML`},
		"no XML":              {deployment("order: yes"), 400, `^file-1\.bpmn`},
		"unsupported element": {spoilt("exclusiveGateway", "complexGateway"), 400, `file-1\.bpmn:22: complexGateway "check": .*not supported`},
		"bad FEEL":            {spoilt("=price * count", "=price * (count"), 400, `file-1\.bpmn:\d+: scriptTask "add-up": .*column`},
		"unknown function":    {spoilt("upper case", "shout"), 400, `serviceTask "pack": .*shout`},
		"one bad file of two": {deployment(other, "<"), 400, `^file-2\.bpmn`},
		"a process twice":     {deployment(other, other), 400, `also defined in file-1\.bpmn`},
		"no files":            {deployment(), 400, `resource|file`},
		"oversized model":     {deployment(other + strings.Repeat(" ", 4<<20)), 413, `\d+`},

		"bad JSON":          {raw(`{"processDefinitionId": "order",`), 400, `not JSON`},
		"not UTF-8":         {raw("{\"businessId\": \"\xff\"}"), 400, `UTF-8`},
		"variables in list": {raw(`{"processDefinitionId": "order", "variables": [1]}`), 400, `variables.*object`},
		"deep variables":    {raw(`{"processDefinitionId": "order", "variables": {"a":` + strings.Repeat("[", 200) + strings.Repeat("]", 200) + `}}`), 400, `100`},
		"oversized start":   {post(object{"processDefinitionId": "order", "variables": huge}, "/v2/process-instances"), 413, `variables`},
		"oversized result":  {post(object{"variables": huge}, "/v2/jobs/%d/completion", job), 413, `variables`},
		"oversized name":    {post(object{"signalName": strings.Repeat("x", 257)}, "/v2/signals/broadcast"), 400, `256`},
		"no process":        {raw(`{}`), 400, `process`},
		"unknown process":   {raw(`{"processDefinitionId": "other"}`), 404, `"other" is not deployed`},
		"unknown version":   {raw(`{"processDefinitionId": "order", "processDefinitionVersion": 2}`), 404, `version 2`},

		"unknown instance": {post(object{"name": "paid"}, "/api/v1/instances/%d/messages", key+8000), 404, `instance`},
		"unknown job":      {completion(job + 8000), 404, `job`},
		"unknown incident": {post(nil, "/v2/incidents/%d/resolution", job), 404, `incident`},
		"unknown shard":    {get("/api/v1/shards/999/instances"), 404, `shard 999`},
		"unheld shard":     {get("/api/v1/shards/999/digest"), 409, `no running replica`},
		"bad key":          {get("/api/v1/instances/o-1"), 400, `integer`},
		"unknown route":    {get("/v2/nothing"), 404, `openapi`},
	} {
		resp := d.send(bad.request)
		assert.Equal(t, bad.status, resp.status, name)
		assert.Equal(t, "application/problem+json", resp.header.Get("Content-Type"), name)
		assert.Regexp(t, bad.says, decode[rest.Problem](t, resp.body).Detail, name)
	}

	require.Equal(t, []rest.Key{key}, d.census())
	require.Equal(t, journal, d.journal(key))
	require.Equal(t, before[0].Digest, c.digests()[0].Digest, "the catalog has changed")
	require.Equal(t, 404, c.endpoint(1).send(raw(`{"processDefinitionId": "other"}`)).status)
}

func TestIncidentsAreRaisedAndResolved(t *testing.T) {
	t.Parallel()
	c := found(t, 3)
	d := c.endpoint(0)
	o := order{ref: "o-1", hold: "soon"}
	key := d.start(o)
	resolution := func(kind, element string) request {
		incident := c.endpoint(1).waitOf(key, "INCIDENT")
		require.Equal(t, []string{kind, element}, []string{incident.Name, incident.ElementID}, incident.ErrorMessage)
		require.NotEmpty(t, incident.ErrorMessage)
		require.True(t, d.instance(key).HasIncident)
		return post(nil, "/v2/incidents/%d/resolution", incident.Key)
	}
	set := func(variables object) {
		d.must(write("PUT", object{"variables": variables}, "/v2/element-instances/%d/variables", key))
	}

	job := d.nextJob("o-1").JobKey
	d.must(post(object{"retries": 1, "retryBackOff": 50}, "/v2/jobs/%d/failure", job))
	require.Equal(t, 1, c.endpoint(1).nextJob("o-1").Retries)
	d.must(post(object{"errorMessage": "out of boxes"}, "/v2/jobs/%d/failure", job))
	require.Equal(t, 409, d.send(resolution("JOB_NO_RETRIES", "pack")).status)
	require.Empty(t, d.activate("o-1", -1))
	d.must(write("PATCH", object{"changeset": object{"retries": 2}}, "/v2/jobs/%d", job))
	d.must(resolution("JOB_NO_RETRIES", "pack"))
	require.Equal(t, 2, c.endpoint(2).nextJob("o-1").Retries)
	d.must(post(object{"errorCode": "too-heavy"}, "/v2/jobs/%d/error", job))
	d.must(resolution("UNHANDLED_ERROR_EVENT", "pack"))
	d.must(completion(d.nextJob("o-1").JobKey))

	d.must(o.payment(nil))
	d.must(resolution("EXTRACT_VALUE_ERROR", "check")) // Nothing has changed, so it is raised again.
	set(object{"total": 6})
	d.must(resolution("EXTRACT_VALUE_ERROR", "check"))
	set(object{"hold": "PT0.01S"})
	d.must(resolution("EXTRACT_VALUE_ERROR", "hold"))
	d.awaitState(key, "COMPLETED")
	require.False(t, d.instance(key).HasIncident)
	requireFolds(d, key)
}

func TestANodeCanBeToldToTakeLargerVariables(t *testing.T) {
	t.Parallel()
	c := launch(t, localcluster.Config{Nodes: 3, Prepare: func(n *localcluster.Node) error {
		n.Flags = append(n.Flags, "--max-variables", "1.5MiB")
		return nil
	}})
	d := c.endpoint(0)
	d.must(deploymentOf(file{"bulk.bpmn", bpmntest.Sketch("bulk", "scan: serviceTask; job scan\nstart -> scan -> end")}))
	padded := func(name string, size int) object { return object{name: strings.Repeat("x", size-len(`{"":""}`+name))} }
	start := func(size int) request {
		return post(object{"processDefinitionId": "bulk", "variables": padded("in", size)}, "/v2/process-instances")
	}
	require.Equal(t, 413, d.send(start(api.MaxRequestVariables+1)).status)
	key := answer[rest.Started](d, start(api.MaxRequestVariables)).ProcessInstanceKey
	c.endpoint(1).must(post(object{"variables": padded("out", api.MaxRequestVariables)}, "/v2/jobs/%d/completion", c.endpoint(2).nextJob("scan").JobKey))
	require.Equal(t, "COMPLETED", d.instance(key).State)
	require.Greater(t, len(d.must(get("/api/v1/instances/%d", key)).body), 2*api.MaxRequestVariables)
}
