package bpmn_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
)

func TestAStoredModelParsesAlthoughItsDeploymentWouldNowBeRefused(t *testing.T) {
	task := bpmntest.Sketch("p", "work: serviceTask; job work\nstart -> work -> end")
	for _, xml := range [][]byte{
		bytes.Replace(task, []byte(`type="work"`), []byte(`type="work" colour="red"`), 1),
		bytes.Replace(task, []byte(`id="work"`), []byte(`id="work" isForCompensation="False"`), 1),
		bpmntest.Sketch("p", "fail: endEvent; error E; output a =1\nstart -> fail"),
		bpmntest.Sketch("p", `start: startEvent; signal =replace("a", "(?P<n>a)", "b")`+"\nstart -> end"),
		bpmntest.Sketch("p", `start: startEvent; cycle =replace("R/Pa", "(?P<n>a)", "1D")`+"\nstart -> end"),
	} {
		_, err := bpmn.Parse("p.bpmn", xml)
		require.Error(t, err)
		_, err = bpmn.ParseProcess("p.bpmn", "p", xml)
		require.NoError(t, err)
	}
}
