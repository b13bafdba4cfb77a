package catalog

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/model/deployment"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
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
	update, _ := c.StartEvents(keys.Range{}, 0)
	for _, event := range update.Events {
		catchers[event.Name] = event.Catchers
	}
	require.Equal(t, map[string][]string{"m": {"a", "b"}, "other": {"c"}, "": {"d"}}, catchers)
}

func TestOnlyCatchersThatNoStoredVersionHasNeedEveryShard(t *testing.T) {
	c := newCatalog(t)
	parse := func(sketch string) []*record.Source {
		sources, err := deployment.Parse([]*api.Resource{{Name: "a.bpmn", Content: bpmntest.Sketch("a", sketch)}})
		require.NoError(t, err)
		return sources
	}
	const take = "take: receiveTask; message m k\nstart -> take"
	catchers := c.NewCatchers(parse(take))
	announce := func(requestID string) *record.Rollout {
		_, rollout := c.machine.announceCatchers(&record.CatalogCommand{RequestId: requestID, Catchers: catchers})
		return rollout
	}
	c.deployResources("used", parse("start -> end")...)
	require.Nil(t, announce("used"))
	require.Empty(t, c.Catchers("m"), "a deployment that will be refused has left a catcher")

	before := c.Version()
	for _, requestID := range []string{"first", "first", "other"} {
		rollout := announce(requestID)
		require.True(t, rollout.GetAllSlots(), "nothing shows that the shards have logged the earlier announcement")
		require.Equal(t, before+1, rollout.CatalogVersion)
		require.Equal(t, before+1, c.Version())
		require.Equal(t, []string{"a"}, c.Catchers("m"))
	}

	c.deployResources("first", parse(take)...)
	c.deployResources("without", parse("start -> end")...)
	require.Equal(t, before+1, c.StartEventsVersion())
	require.Empty(t, c.NewCatchers(parse(take+" -> end")))
	require.Nil(t, announce("through a node that is behind"))
}
