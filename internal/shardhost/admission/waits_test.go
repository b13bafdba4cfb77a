package admission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
)

func TestWaitsAreCountedAlongTheLongestPath(t *testing.T) {
	const tasks = "a: serviceTask; job j\nb: serviceTask; job j\n"
	for sketch, want := range map[string]int{
		"start -> end":                   0,
		tasks + "start -> a -> b -> end": 2,
		tasks + "fork: parallelGateway\nstart -> fork -> a -> end\nfork -> b":             1,
		tasks + "again: exclusiveGateway\nstart -> again -> a -> b -> again":              2,
		"each: serviceTask; job j; each item =[1, 2]\nstart -> each -> end":               1,
		"nap: intermediateCatchEvent; duration PT1H\nstart -> nap -> end":                 1,
		"night: intermediateCatchEvent; date 2040-01-01T00:00:00Z\nstart -> night -> end": 0,
	} {
		model, err := bpmn.ParseProcess("p.bpmn", "p", bpmntest.Sketch("p", sketch))
		require.NoError(t, err, sketch)
		var waits Waits
		require.Zero(t, waits.Of(1, func(uint64) *bpmn.Process { return nil }))
		require.Equal(t, want, waits.Of(1, func(uint64) *bpmn.Process { return model }), sketch)
	}
}
