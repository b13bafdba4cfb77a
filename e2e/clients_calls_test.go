//go:build clients

package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/model/dmn/dmntest"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

// A tour makes its calls through one node, and looks at what they did through another.
type tour struct {
	session
	witness endpoint
}

// The Java client has every call on both protocols. It was generated from Camunda's
// own definitions, so this also holds our field numbers and members to theirs.
func TestStockClientsMakeEveryCall(t *testing.T) {
	t.Parallel()
	forEach(t, []stockClient{javaREST, javaGRPC}, func(t *testing.T, client stockClient) {
		c := launch(t, localcluster.Config{Nodes: 3})
		r := tour{client.open(t, client.addressing("http", c.Nodes[0].HTTP, c.Nodes[0].GRPC)), c.endpoint(1)}
		first := r.deployAndDecide()
		r.awaitResults()
		r.failAndRecover()
		r.throwToAPerson()
		r.repairAndDelete(first)
		r.steerAndJudge()
		r.startByConditionAndCancel()
	})
}

func TestStockClientsBeginABatchOperation(t *testing.T) {
	t.Parallel()
	c := launch(t, localcluster.Config{Nodes: 1})
	java := javaREST.open(t, javaREST.addressing("http", c.Nodes[0].HTTP, c.Nodes[0].GRPC))
	d := c.endpoint(0)
	d.must(deployment(crateModel))
	meant := d.startCrate()
	other := d.startCrate()

	java.refused("batch", object{"process": "crate", "keys": []rest.Key{}}, "filter.processInstanceKey is empty")
	key := java.must("batch", object{"process": "crate", "keys": []rest.Key{meant}}).Key
	await(t, "the operation has completed", func() bool { return read[rest.BatchOperation](d, "/v2/batch-operations/%d", key).State == "COMPLETED" })
	require.Equal(t, "TERMINATED", d.instance(meant).State)
	require.Equal(t, "ACTIVE", d.instance(other).State)
}

func (r tour) deployAndDecide() rest.Key {
	deployed := r.deploy(map[string]string{
		"parcel.bpmn": parcelModel,
		"fees.dmn":    string(dmntest.Sketch("fees", "fee: FIRST\nweight => fee\n> 5 => 10\n- => 3")),
		"claim.form":  `{"id": "claim", "type": "default", "components": []}`,
	})
	require.Equal(r.t, []string{"parcel v1 in parcel.bpmn", "fee v1 in fees", "fees v1 in fees.dmn", "claim v1 in claim.form"}, deployed.Facts)
	evaluation := r.must("evaluate", object{"decision": "fee", "variables": object{"weight": 2}})
	require.Equal(r.t, []string{"3", "DECISION_TABLE", "2", "rule 2", "3"}, evaluation.Facts)
	return deployed.Key
}

func (r tour) awaitResults() {
	r.deploy(map[string]string{"quote.bpmn": quoteModel})
	quote := object{"process": "quote", "variables": object{"weight": 4, gateway.RequestIDVariable: "quote-1"}}
	result := r.must("result", quote)
	require.Equal(r.t, object{"weight": 4.0, "price": 12.0}, result.Variables)
	require.Equal(r.t, result, r.must("result", quote))
}

func (r tour) failAndRecover() {
	start := object{"process": "parcel", "businessId": "P-1", "variables": object{"weight": 4}}
	key := r.must("start", start).Key
	r.refused("start", start, fmt.Sprint("active instance ", key))
	job := r.must("stream", object{"type": "weigh"})
	require.Equal(r.t, []string{"parcel v1", "weigh", "3 retries", "{scale=east}", "BPMN_ELEMENT UNSPECIFIED"}, job.Facts)

	r.must("timeout", object{"key": job.Key, "timeout": 1})
	require.Equal(r.t, job, r.nextJob(), "the job did not come back when its lease was cut short")

	r.must("fail", object{"key": job.Key, "message": "the scale is stuck", "variables": object{"tried": true}})
	incident := r.witness.waitOf(key, "INCIDENT")
	require.Equal(r.t, "the scale is stuck", incident.ErrorMessage)
	require.Equal(r.t, []string{"ACTIVE", "ACTIVE", "parcel v1", "JOB_NO_RETRIES", "weigh SERVICE_TASK", "weight=4"}, r.must("search", object{"key": key}).Facts)
	r.must("set", object{"key": incident.ElementInstanceKey, "variables": object{"weight": 5}})
	r.must("retries", object{"key": job.Key, "retries": 7})
	r.must("resolve", object{"key": incident.Key})
	job = r.nextJob()
	require.Equal(r.t, object{"weight": 5.0, "tried": true}, job.Variables)
	require.Contains(r.t, job.Facts, "7 retries")

	r.must("complete", object{"key": job.Key, "variables": object{"weighed": true}})
	r.requireCompleted(key, `{"weight": 4, "weighed": true}`)
}

func (r tour) throwToAPerson() {
	key := r.must("start", object{"process": "parcel"}).Key
	r.must("throw", object{"key": r.nextJob().Key, "code": "too-heavy", "variables": object{"weight": 40}})
	task := r.witness.waitOf(key, "USER_TASK").Key
	r.must("assign", object{"key": task, "assignee": "ada"})
	r.refused("assign", object{"key": task, "assignee": "bob"}, "409")
	r.must("update", object{"key": task, "group": "customs"})
	require.Equal(r.t, reply{Key: key, Facts: []string{"CREATED", "ada", "[customs]", "priority 70"}}, r.must("task", object{"key": task}))
	r.must("unassign", object{"key": task})
	r.must("finish", object{"key": task, "variables": object{"passed": true}})
	require.Equal(r.t, []string{"COMPLETED", "null", "[customs]", "priority 70"}, r.must("task", object{"key": task}).Facts)
	r.requireCompleted(key, `{"weight": 40, "passed": true}`)
}

func (r tour) repairAndDelete(first rest.Key) {
	key := r.must("start", object{"process": "parcel", "before": "inspect"}).Key
	inspection := r.witness.waitOf(key, "USER_TASK").ElementInstanceKey
	r.must("modify", object{"key": key, "terminate": inspection, "activate": "weigh", "variables": object{"again": true}})

	second := r.deploy(map[string]string{"parcel.bpmn": remeasured}).Key
	r.must("migrate", object{"key": key, "definition": second, "from": "weigh", "to": "measure"})
	job := r.nextJob()
	require.Equal(r.t, []string{"parcel v2", "measure"}, job.Facts[:2])

	require.Equal(r.t, first, r.must("delete", object{"key": first}).Key)
	r.must("delete", object{"key": second})
	r.refused("start", object{"process": "parcel"}, "has been deleted")
	r.must("complete", object{"key": job.Key})
	r.requireCompleted(key, `{"again": true}`)
}

func (r tour) startByConditionAndCancel() {
	r.deploy(map[string]string{"alarm.bpmn": string(bpmntest.Sketch("alarm", alarmSketch))})
	key := r.must("conditional", object{"variables": object{"heat": 31}}).Key
	r.must("cancel", object{"key": key})
	job := r.insist("activate", object{"type": "stand-down"})
	require.Equal(r.t, "TASK_LISTENER CANCELING", job.Facts[4])
	r.must("complete", object{"key": job.Key, "variables": object{}})
	r.witness.awaitState(key, "TERMINATED")
}

func (r tour) steerAndJudge() {
	r.deploy(map[string]string{"case.bpmn": caseModel})
	key := r.must("start", object{"process": "case"}).Key
	jobOf := func(jobType string, kind ...string) rest.Key {
		job := r.insist("activate", object{"type": jobType})
		require.Equal(r.t, kind, job.Facts[4:])
		return job.Key
	}
	r.must("steer", object{"key": jobOf("think", "AD_HOC_SUB_PROCESS UNSPECIFIED"), "activate": "ask", "variables": object{"topic": "fees"}})
	task := r.witness.waitOf(key, "USER_TASK").Key

	r.must("assign", object{"key": task, "assignee": "eve"})
	require.Equal(r.t, "ASSIGNING", r.must("task", object{"key": task}).Facts[0])
	r.must("deny", object{"key": jobOf("vet", "TASK_LISTENER ASSIGNING", fmt.Sprintf("%d assign eve [assignee] 50", task))})
	r.must("assign", object{"key": task, "assignee": "ada"})
	r.must("correct", object{"key": jobOf("vet", "TASK_LISTENER ASSIGNING", fmt.Sprintf("%d assign ada [assignee] 50", task)), "assignee": "bob", "group": "customs"})
	require.Equal(r.t, []string{"CREATED", "bob", "[customs]", "priority 90"}, r.must("task", object{"key": task}).Facts)
	r.must("finish", object{"key": task})

	r.must("conclude", object{"key": jobOf("think", "AD_HOC_SUB_PROCESS UNSPECIFIED")})
	r.must("complete", object{"key": jobOf("archive", "EXECUTION_LISTENER END")})
	r.requireCompleted(key, `{"topics": ["fees"]}`)
}

func (r tour) nextJob() reply { return r.insist("activate", object{"type": "weigh"}) }

func (r tour) requireCompleted(key rest.Key, variables string) {
	r.witness.awaitState(key, "COMPLETED")
	require.JSONEq(r.t, variables, string(r.witness.instance(key).Variables))
}
