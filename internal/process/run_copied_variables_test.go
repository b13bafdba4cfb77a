package process

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestAFormIDFromAVariableIsAName(t *testing.T) {
	h := newHarness(t, sketch(t, "review: userTask; with userTask; with formDefinition formId =form\nstart -> review"))
	h.start([]byte(`{"form":"` + strings.Repeat("f", api.MaxName+1) + `"}`))
	require.False(t, h.live.Awaits(FormWait))
	require.Contains(t, h.live.Describe().Waits[0].ErrorMessage, "up to 256 bytes")
}

func TestTheVariablesThatPathsDeclareCountTowardsTheLimit(t *testing.T) {
	xml := bpmntest.Sketch("p", "tools: adHocSubProcess; with adHoc activeElementsCollection =chosen outputCollection all outputElement ="+strings.Repeat("r", 60_000)+`
  tool: serviceTask; job tool
start -> tools`)
	_, err := bpmn.Parse("p.bpmn", xml)
	require.ErrorContains(t, err, "longer than 256 bytes")
	stored, err := bpmn.ParseProcess("p.bpmn", "p", xml)
	require.NoError(t, err)

	h := newHarness(t, stored)
	h.start([]byte(`{"chosen":["tool"` + strings.Repeat(`,"tool"`, 99) + `]}`))
	require.Equal(t, variablesTooLarge, h.live.Describe().Waits[0].Name)

	h = newHarness(t, stored)
	h.start([]byte(`{"chosen":[]}`))
	instruction := new(api.AdHocInstruction)
	for range 100 {
		instruction.Activate = append(instruction.Activate, &api.AdHocActivation{ElementId: "tool"})
	}
	_, refusal := h.do(request((*Runner).ActivateAdHoc, &api.ActivateAdHoc{SubprocessKey: testKey + 1, Instruction: instruction}))
	require.Equal(t, tooLarge(), refusal)
}

func TestVariablesThatAreKeptForCompensationAreBounded(t *testing.T) {
	model := sketch(t, "each: subProcess; each "+strings.Repeat("n", api.MaxName)+` =items
  book: task; undo refund
  refund: task; handler
  inner-start -> book
start -> each`)
	r := NewRunner(IdleHost{})
	inst := New(testKey, model)
	r.Start(inst, testDefinition, Cause{}, &api.Start{Variables: []byte(`{"items":[0` + strings.Repeat(",0", 49_999) + `]}`)})
	for inst.Running() {
		r.Continue(inst, Cause{})
	}
	require.True(t, inst.HasIncident())
	require.Less(t, inst.Weight(), 3*api.MaxInstanceVariables)
}
