package catalog

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/model/deployment"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
)

func TestTheShardsHearOfEachDeploymentThatAddsACatcher(t *testing.T) {
	const take = "take: receiveTask; message m k\nstart -> take"
	c := newCatalog(t)
	for n, step := range []struct {
		id, sketch string
		changes    bool
		want       []string
	}{
		{"a", "start -> end", false, nil},
		{"a", take, true, []string{"a"}},
		{"a", take + " -> end", false, []string{"a"}},
		{"a", "start -> end", false, []string{"a"}},
		{"b", "sub: eventSubProcess\n  on: startEvent; message m k\nstart -> end", true, []string{"a", "b"}},
		{"c", "take: receiveTask; message other k\nstart -> take", true, []string{"a", "b"}},
		{"d", "take: receiveTask; message =name k\nstart -> take", true, []string{"a", "b", "d"}},
	} {
		before := c.StartEventsVersion()
		sources, err := deployment.Parse([]*api.Resource{{Name: step.id + ".bpmn", Content: bpmntest.Sketch(step.id, step.sketch)}})
		require.NoError(t, err)
		c.deployResources(fmt.Sprint(n), sources...)
		require.Equal(t, step.changes, c.StartEventsVersion() > before, "deployment %d", n)
		require.ElementsMatch(t, step.want, c.Catchers("m"), "deployment %d", n)
	}
	c.reopen()
	catchers := map[string][]string{}
	for _, event := range c.StartEvents(keys.Range{}).Events {
		catchers[event.Name] = event.Catchers
	}
	require.Equal(t, map[string][]string{"m": {"a", "b"}, "other": {"c"}, "": {"d"}}, catchers)
}
