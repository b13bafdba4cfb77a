package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

func TestADeploymentWhoseEntryIsTooLargeIsRefused(t *testing.T) {
	t.Parallel()
	file := fmt.Appendf(nil, `<definitions xmlns="http://www.omg.org/spec/BPMN/20100524/MODEL" xmlns:zeebe="http://camunda.org/schema/zeebe/1.0">
<message id="m" name="=&quot;%s&quot; + x"><extensionElements><zeebe:subscription correlationKey="=k"/></extensionElements></message>`, strings.Repeat("n", 60_000))
	for i := range 700 {
		file = fmt.Appendf(file, `<process id="p%[1]d" isExecutable="true"><startEvent id="s%[1]d"/><receiveTask id="r%[1]d" messageRef="m"/>
<sequenceFlow id="f%[1]d" sourceRef="s%[1]d" targetRef="r%[1]d"/></process>`, i)
	}
	resource := &api.Resource{Name: "many.bpmn", Content: append(file, "</definitions>"...)}
	w := simulate(t, reliablePlan(*firstSeed, 1), logs(), func(w *world) {
		w.open()
		response := w.command(&api.Request{Op: &api.Request_Deploy{Deploy: &api.Deploy{Resources: []*api.Resource{resource}}}})
		w.must(response.Code == api.Code_TOO_LARGE, "the deployment got %s: %.200s", response.Code, response.Detail)
	})
	require.Empty(t, w.failures)
}

func TestDeploymentsThatWaitForADeadShardKeepNoOthersOut(t *testing.T) {
	t.Parallel()
	large := func(id, sketch string) *api.Request {
		resource := sketched(id, sketch)
		resource.Content = append(resource.Content, strings.Repeat(" ", 2200<<10)...)
		return deploymentOf(resource)
	}
	waitWith := func(sketch string, code api.Code) {
		withDoomedCell(t, "", func(d doomedCell) {
			defer d.stopAll(record.Kill, d.cell...)()
			d.meanwhile(time.Millisecond, func() { d.mustAnswerWithin(8*time.Second, d.outsiders[0], large("waits", sketch), code) })
			d.sleep(2 * time.Second)
			d.mustAnswerWithin(5*time.Second, d.outsiders[0], large("plain", "start -> end"), api.Code_OK)
			d.sleep(6 * time.Second)
		})
	}
	waitWith("start: startEvent; message other\nstart -> end", api.Code_UNKNOWN)
	waitWith("start -> c\nc: callActivity; call customs businessId P-7", api.Code_UNAVAILABLE)
}
