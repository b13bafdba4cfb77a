package node

import (
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/storage/backup"
)

const markedModel = `fork: parallelGateway
pack: serviceTask; job pack; input box =start
weigh: serviceTask; job weigh
torn: boundaryEvent; on weigh; error torn
review: userTask; with userTask
heard: receiveTask; message hello ="order"
asked: receiveTask; message question ="order"
told: receiveTask; message direct ="order"
tell: intermediateThrowEvent; signal delivered; input address =told
whisper: intermediateThrowEvent; signal unheard; input address =told
call: callActivity; call child
price: businessRuleTask; with calledDecision decisionId retail-fee resultVariable fee
hold: serviceTask; job hold
start -> fork -> pack
fork -> weigh
torn -> end
fork -> review
fork -> heard
fork -> asked
fork -> told
fork -> tell -> whisper
fork -> call
fork -> price
fork -> hold`

var marker = regexp.MustCompile(`marker-[a-z]+`)

func markersIn(text string) []string {
	found := marker.FindAllString(text, -1)
	slices.Sort(found)
	return slices.Compact(found)
}

// backedUp returns the rows of a new backup.
func (c *company) backedUp() string {
	id := c.must("admin", `{"beginBackup":{}}`).GetBackup().Id
	var name string
	require.Eventually(c.t, func() bool {
		b := c.must("admin", `{"getBackup":{"id":%d}}`, id).GetBackup()
		name = b.Name
		return b.Shards > 0 && b.ShardsDone == b.Shards
	}, waitLimit, 10*time.Millisecond)
	b, err := backup.Open(backup.OnDisk(vfs.Default, c.backupDir+"/"+name))
	require.NoError(c.t, err)
	var all strings.Builder
	for _, slots := range b.Parts {
		part, err := b.OpenPart(slots)
		require.NoError(c.t, err)
		for chunk, err := part.Next(); err != io.EOF; chunk, err = part.Next() {
			require.NoError(c.t, err)
			all.Write(chunk)
		}
		part.Close()
	}
	return all.String()
}

// The manual lists what remains of an erased instance. Of these inputs, that is only the messages and signals, which are kept for late waits.
func TestOnlyTheListedInputsOfAnErasedInstanceRemainInTheAPIOrInANewBackup(t *testing.T) {
	c := startCompany(t, nil)
	post := func(method, path, body string, args ...any) string {
		code, reply := c.send(c.tokens["admin"], method, path, fmt.Sprintf(body, args...))
		require.Equal(t, api.Code_OK, code, "%s: %s", path, reply)
		return reply
	}
	keyIn := func(reply, member string) string {
		found := regexp.MustCompile(`"` + member + `": ?"(\d+)"`).FindStringSubmatch(reply)
		require.NotNil(t, found, "%s is not in %s", member, reply)
		return found[1]
	}
	deploy := func(id, sketch string) uint64 {
		op := &api.Deploy{Resources: []*api.Resource{{Name: id + ".bpmn", Content: bpmntest.Sketch(id, sketch)}}}
		r := c.askers[c.tokens["admin"]](&api.Request{Op: &api.Request_Deploy{Deploy: op}})
		require.Equal(t, api.Code_OK, r.Code, r.Detail)
		return r.GetDeployment().Definitions[0].Key
	}
	deploy("child", "start -> end")
	deploy("listener", "hear: intermediateCatchEvent; signal delivered\nstay: intermediateCatchEvent; duration P1D\nstart -> hear -> stay")
	deploy("marked-scan", "scanned: startEvent; message scanned\nchecked: startEvent; when =due != null\nscanned -> end\nchecked -> end")
	deploy("marked", markedModel)
	post("POST", "/v2/process-instances", `{"processDefinitionId":"child","variables":{"kept":"marker-kept"}}`)
	listener := keyIn(post("POST", "/v2/process-instances", `{"processDefinitionId":"listener"}`), "processInstanceKey")
	post("POST", "/v2/messages/publication", `{"name":"hello","correlationKey":"order","timeToLive":2000,"variables":{"v":"marker-buffered"}}`)
	key := keyIn(post("POST", "/v2/process-instances", `{"processDefinitionId":"marked","tags":["marker-tag"],"variables":{"start":{"a":"marker-start"},"told":"marker-signal"}}`), "processInstanceKey")
	find := func(kind, filter, member string) string {
		return keyIn(post("POST", "/v2/"+kind+"/search", `{"filter":{"processInstanceKey":%q%s}}`, key, filter), member)
	}
	pack := find("jobs", `,"type":"pack"`, "jobKey")
	post("POST", "/v2/jobs/"+pack+"/failure", `{"retries":0,"errorMessage":"marker-failure","variables":{"v":"marker-failed"}}`)
	post("POST", "/v2/incidents/"+find("incidents", "", "incidentKey")+"/resolution", `{"giveRetry":true}`)
	post("POST", "/v2/jobs/"+pack+"/completion", `{"variables":{"v":"marker-completion"}}`)
	post("POST", "/v2/jobs/"+find("jobs", `,"type":"weigh"`, "jobKey")+"/error", `{"errorCode":"torn","errorMessage":"marker-error","variables":{"v":"marker-thrown"}}`)
	task := "/v2/user-tasks/" + find("user-tasks", "", "userTaskKey")
	post("PATCH", task, `{"changeset":{"candidateUsers":["marker-candidate"]}}`)
	post("POST", task+"/assignment", `{"assignee":"marker-assignee"}`)
	post("POST", task+"/completion", `{"variables":{"v":"marker-form"}}`)
	post("POST", "/v2/messages/correlation", `{"name":"question","correlationKey":"order","variables":{"v":"marker-correlation"}}`)
	post("POST", "/api/v1/instances/"+key+"/messages", `{"name":"direct","variables":{"v":"marker-direct"}}`)
	post("POST", "/v2/process-instances/"+key+"/modification", `{"activateInstructions":[{"elementId":"hold","variableInstructions":[{"variables":{"v":"marker-modification"}}]}]}`)
	for range 300 { // These move the earlier events to chunks.
		post("PUT", "/v2/element-instances/"+key+"/variables", `{"variables":{"v":"marker-set %s"}}`, strings.Repeat("x", 100))
	}
	post("POST", "/v2/messages/publication", `{"name":"scanned","variables":{"v":"marker-starting"}}`)
	post("POST", "/v2/conditionals/evaluation", `{"variables":{"due":"marker-condition"}}`)
	target := deploy("marked", markedModel+"\nrecalled: boundaryEvent; on hold; message recall =start\nrecalled -> end")
	batch := keyIn(post("POST", "/v2/process-instances/migration",
		`{"filter":{"processDefinitionId":"marked"},"migrationPlan":{"targetProcessDefinitionKey":"%d","mappingInstructions":[],"mapUnchanged":true}}`, target), "batchOperationKey")
	c.awaitBatches()
	require.Contains(t, post("GET", "/v2/batch-operations/"+batch, ""), "marker-start")
	require.Eventually(t, func() bool { return strings.Contains(post("GET", "/api/v1/instances/"+listener, ""), "marker-signal") }, waitLimit, 10*time.Millisecond)
	require.Subset(t, markersIn(c.backedUp()), []string{"marker-buffered", "marker-correlation", "marker-starting", "marker-start"})

	for _, instance := range []string{key, listener} {
		post("POST", "/v2/process-instances/"+instance+"/cancellation", "")
		post("POST", "/v2/process-instances/"+instance+"/deletion", "")
	}
	post("POST", "/v2/process-instances/deletion", `{"filter":{"processDefinitionId":"marked-scan"}}`)
	c.awaitBatches()

	var shown strings.Builder
	for _, kind := range []string{"process-instances", "variables", "jobs", "incidents", "user-tasks", "element-instances", "decision-instances", "correlated-message-subscriptions", "batch-operations"} {
		shown.WriteString(post("POST", "/v2/"+kind+"/search", "{}"))
	}
	for _, path := range []string{"/v2/batch-operations/" + batch, "/api/v1/audit-log", "/api/v1/feed"} {
		shown.WriteString(post("GET", path, ""))
	}
	shown.WriteString(c.must("admin", `{"listMessages":{"correlationKey":"order","name":"hello"}}`).String())
	require.Equal(t, []string{"marker-kept"}, markersIn(shown.String()))
	listed := []string{"marker-buffered", "marker-correlation", "marker-kept", "marker-signal", "marker-starting"}
	stored := c.backedUp()
	for deadline := time.Now().Add(waitLimit); len(markersIn(stored)) > len(listed) && time.Now().Before(deadline); stored = c.backedUp() {
		time.Sleep(500 * time.Millisecond) // A long journal is deleted in several steps.
	}
	require.Equal(t, listed, markersIn(stored), "%q", regexp.MustCompile(`(?s).{0,120}marker-`).FindAllString(stored, 20))
}
