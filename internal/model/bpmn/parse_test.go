package bpmn

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/examples/models"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
)

// wrap keeps the line numbers of body.
func wrap(body string) []byte {
	return fmt.Appendf(nil, `<definitions id="file" xmlns=%q xmlns:zeebe=%q xmlns:other="urn:other">%s</definitions>`, bpmnSpace, zeebeSpace, body)
}

// TestParse runs testdata/parse, whose inputs are a whole file ("file") or what
// stands inside <definitions> ("parse").
func TestParse(t *testing.T) {
	datadriven.RunTest(t, "testdata/parse", func(t *testing.T, d *datadriven.TestData) (out string) {
		xml := []byte(d.Input)
		if d.Cmd == "parse" {
			xml = wrap(d.Input)
		}
		processes, err := Parse("m.bpmn", xml)
		if err != nil {
			return err.Error()
		}
		for _, warning := range Warnings("m.bpmn", xml) {
			out += "warning: " + warning + "\n"
		}
		for _, p := range processes {
			checkExcerpt(t, xml, p)
			out += fmt.Sprintf("%s: %d elements, %d flows, started by %q\n", p.ID, len(p.Elements)-1, len(p.Flows), p.MessageStarts)
		}
		return out
	})
}

func TestNumberingFollowsTheDocument(t *testing.T) {
	processes, err := Parse("m.bpmn", append([]byte("\ufeff"), models.MidnightRelease...))
	require.NoError(t, err)
	var numbered []string
	for _, e := range processes[0].Elements {
		numbered = append(numbered, fmt.Sprint(e.Index, e.ID))
	}
	for _, flow := range processes[0].Flows {
		numbered = append(numbered, fmt.Sprint(flow.Index, flow.ID))
	}
	require.Equal(t, "0midnight-release 1stored 2midnight 3release 4released 0stored-to-midnight 1midnight-to-release 2release-to-released", strings.Join(numbered, " "))
}

func TestLimits(t *testing.T) {
	var flows strings.Builder
	for i := range maxFanOut + 1 {
		fmt.Fprintf(&flows, `<sequenceFlow id="f%d" sourceRef="s" targetRef="t"/>`, i)
	}
	for body, want := range map[string]string{
		strings.Repeat("<a>", 200):                      "nest more than 100 levels",
		strings.Repeat("<task/>", maxProblems+7):        "and 7 more problems",
		`<task id="t"/>` + flows.String():               "at most 250",
		`<task id="` + strings.Repeat("x", 257) + `"/>`: "longer than 256 bytes",
	} {
		_, err := Parse("m.bpmn", wrap(`<process id="p" isExecutable="true"><startEvent id="s"/>`+body+`</process>`))
		require.ErrorContains(t, err, want)
	}
}

// FuzzParse checks what the engine takes for granted in a model.
func FuzzParse(f *testing.F) {
	f.Add(models.Shipment)
	f.Add(models.MidnightRelease)
	for seed := range uint64(20) {
		f.Add(bpmntest.Sketch("p", bpmntest.Random{Shape: seed, Trim: seed, Calls: "q", Recent: true}.Sketch()))
	}
	f.Fuzz(func(t *testing.T, xml []byte) {
		processes, err := Parse("m.bpmn", xml)
		require.NotEqual(t, err == nil, len(processes) == 0)
		for _, p := range processes {
			checkExcerpt(t, xml, p)
			require.True(t, p.NoneStart != nil || len(p.MessageStarts) > 0)
			for i, e := range p.Elements {
				require.Equal(t, i, e.Index)
				require.NotEqual(t, unsupported, e.Kind)
				require.True(t, (e.Kind == JobTask) == (e.Job != nil) || e.AdHoc != nil)
				require.Equal(t, e.Kind == AdHocSubProcess, e.AdHoc != nil && e.AdHoc.Path != nil)
				require.Equal(t, e.Kind == SubProcess || e.Kind == EventSubProcess, e.Start != nil)
				require.True(t, e.Undo == nil || e.Undo.Entry != nil)
				require.True(t, e.Loop == nil || e.Loop.Items != nil && (e.Loop.Result == nil) == (e.Loop.Results == ""))
				for _, flow := range e.Outgoing {
					require.Same(t, e.Scope, flow.Target.Scope)
				}
				for _, catch := range e.Catches {
					require.NotNil(t, catch.Trigger)
					require.False(t, catch.Trigger.Name == Text{} && catch.Trigger.Time == Text{} && catch.Trigger.Condition == nil)
				}
			}
		}
	})
}
