package e2e

import (
	"fmt"
	"strings"

	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
)

// This file adds to a fixture the work under way that only cluster versions from 2 on can have.

var backlogModels = [][2]string{
	{"late-child", `work: serviceTask; job work
paid: intermediateCatchEvent; message late =ref
unasked: intermediateCatchEvent; signal ="late-"+ref
start -> work -> paid -> unasked -> end`},
	{"late-parent", `call: callActivity; call late-child
unasked_tick: boundaryEvent; on call; non-interrupting; message tick =ref
count: scriptTask; script ticked =true
work: serviceTask; job work
start -> call -> work -> end
unasked_tick -> count -> tick_end`},
	{"late-waits", `work: serviceTask; job work
unasked_message: intermediateCatchEvent; message late =ref
unasked_signal: intermediateCatchEvent; signal ="late-"+ref
start -> work -> unasked_message -> unasked_signal -> end`},
	{"batched", "work: serviceTask; job work\nstart -> work -> end"},
}

func (s *scribe) deployForBacklogs() {
	for _, model := range backlogModels {
		s.must(deployment(string(bpmntest.Sketch(model[0], model[1]))))
	}
	s.must(post(object{"tenantId": "acme"}, "/v2/tenants"))
	ofTenant := deployment(string(bpmntest.Sketch("old", storedModels["old"])))
	boundary, _, _ := strings.Cut(ofTenant.body, "\r\n")
	ofTenant.body = boundary + "\r\nContent-Disposition: form-data; name=\"tenantId\"\r\n\r\nacme\r\n" + ofTenant.body
	s.must(ofTenant)
}

// fillBacklogs leaves suspended call trees with queued inputs and repairs, the messages and signals that their
// later waits are owed, an instance of a tenant, and a batch operation.
func (s *scribe) fillBacklogs(name string) {
	for _, process := range []string{"late-waits", "late-parent"} {
		ref := name + process
		root := s.begin(process, object{"ref": ref})
		worker := root
		if process == "late-parent" {
			worker = s.waitOf(root, "CHILD").Key
		}
		job := s.waitOf(worker, "JOB").Key
		s.do(post(nil, "/v2/process-instances/%d/suspension", root))
		if worker != root {
			s.do(post(nil, "/v2/process-instances/%d/suspension", worker))
			s.do(publication("tick", ref, nil))
		}
		s.do(post(object{"variables": object{"weight": 1, "carrier": "Kestrel"}}, "/v2/jobs/%d/completion", job))
		if worker == root {
			s.do(write("PUT", object{"variables": object{"corrected": true}}, "/v2/element-instances/%d/variables", root))
		}
		s.do(publication("late", ref, object{"paid": true}))
		s.do(post(object{"signalName": "late-" + ref, "variables": object{"signalled": true}}, "/v2/signals/broadcast"))
	}
	s.do(post(object{"processDefinitionId": "old", "tenantId": "acme"}, "/v2/process-instances"))

	for i := range 20 {
		s.begin("batched", object{"ref": fmt.Sprint(name, i)})
	}
	s.do(batchedOperation("suspension"))
}

func batchedOperation(kind string) request {
	return post(object{"filter": object{"processDefinitionId": "batched"}}, "/v2/process-instances/%s", kind)
}
