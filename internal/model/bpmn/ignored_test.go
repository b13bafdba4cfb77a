package bpmn

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWhatWillHaveNoEffectIsNamedAndStillParses(t *testing.T) {
	const file = `<definitions xmlns="http://www.omg.org/spec/BPMN/20100524/MODEL" xmlns:z="http://camunda.org/schema/zeebe/1.0"
		xmlns:c="http://camunda.org/schema/1.0/bpmn"><process id="p" isExecutable="true">
		<startEvent id="start"/><sequenceFlow id="f" sourceRef="start" targetRef="it"/>%s</process></definitions>`
	with := func(tag, extensions string) string {
		return fmt.Sprintf(`<%s id="it"><extensionElements>%s</extensionElements></%[1]s>`, tag, extensions)
	}
	for elements, want := range map[string]string{
		with("serviceTask", `<z:taskDefinition type="io.camunda:slack:1"/>`):                            "run a worker for that job type",
		with("task", `<z:properties><z:property name="millrace:index" value="a"/></z:properties>`):      "a process can have millrace:index",
		with("task", `<z:ioMapping><z:input source='="see camunda.vars"' target="url"/></z:ioMapping>`): "",
		with("task", `<c:inputOutput/>`):                                                                                             "<inputOutput> is Camunda 7's",
		with("userTask", `<z:formDefinition formKey="camunda-forms:bpmn:f"/>`):                                                       "embedded form",
		with("userTask", `<z:formDefinition formId="f"/>`):                                                                           "not looked up",
		with("userTask", `<z:userTask/><z:formDefinition formId="f"/><z:priorityDefinition priority="1"/>`):                          "",
		with("userTask", `<z:priorityDefinition priority="1"/>`):                                                                     "has no priority",
		with("endEvent", `<z:formDefinition formId="f"/>`):                                                                           "never shown",
		`<userTask id="it" c:assignee="ada"/>`:                                                                                       "assignee is Camunda 7's",
		`<task id="it"><z:ioMapping/></task>`:                                                                                        "move it into <extensionElements>",
		`<task id="it"><dataInputAssociation><assignment/></dataInputAssociation></task>`:                                            "moves no data",
		`<task id="it"/><task id="alone"/>`:                                                                                          `"alone": nothing leads to`,
		`<task id="it"/><task id="undo" isForCompensation="true"/>`:                                                                  `"undo": nothing leads to`,
		`<scriptTask id="it"><extensionElements><z:taskDefinition type="js"/></extensionElements><script>go()</script></scriptTask>`: "is not run",
	} {
		xml := fmt.Appendf(nil, file, elements)
		_, err := Parse("m.bpmn", xml)
		require.NoError(t, err)
		warnings := Warnings("m.bpmn", xml)
		if want == "" {
			require.Empty(t, warnings)
			continue
		}
		require.Len(t, warnings, 1, elements)
		require.Contains(t, warnings[0], want)
	}
}

func TestWhatWouldRunWronglyIsRefusedButStillLoads(t *testing.T) {
	const file = `<definitions xmlns="http://www.omg.org/spec/BPMN/20100524/MODEL" xmlns:z="http://camunda.org/schema/zeebe/1.0">
		<process id="p" isExecutable="true"><startEvent id="start"><extensionElements>%s</extensionElements></startEvent></process></definitions>`
	for extensions, want := range map[string]string{
		`<z:properties><z:property name="inbound.type" value="io.camunda:aws-sqs:1"/></z:properties>`:         "nothing will trigger this",
		`<z:ioMapping><z:output source="=camunda.vars.env.URL" target="url"/></z:ioMapping>`:                  "",
		`<z:properties><z:property name="url" value="=camunda.vars.env.URL"/></z:properties>`:                 "camunda.vars would be null",
		`<z:ioMapping><z:output source="=order.camunda.vars /* camunda.vars */" target="url"/></z:ioMapping>`: "",
	} {
		xml := fmt.Appendf(nil, file, extensions)
		if _, err := Parse("m.bpmn", xml); want == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, want)
		}
		_, err := ParseProcess("m.bpmn", "p", xml)
		require.NoError(t, err)
	}
}
