package process

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
)

func sketch(t testing.TB, text string) *bpmn.Process { return named(t, "p", text) }

func named(t testing.TB, processID, text string) *bpmn.Process {
	processes, err := bpmn.Parse("sketch.bpmn", bpmntest.Sketch(processID, text))
	require.NoError(t, err, text)
	return processes[0]
}
