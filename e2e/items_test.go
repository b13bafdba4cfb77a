package e2e

import (
	"context"
	"encoding/json"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
)

func TestTenThousandItemsOutliveACrashAndAMigration(t *testing.T) {
	t.Parallel()
	const items = 10_000
	c := found(t, 3)
	engine, err := client.Dial(c.GRPCAddresses())
	require.NoError(t, err)
	defer engine.Close()
	deploy := func(sketch string) int64 {
		resource := client.Resource{Name: "boxes.bpmn", Content: bpmntest.Sketch("boxes", sketch)}
		deployed, err := engine.Deploy(boundedContext(t), client.DeployRequest{Resources: []client.Resource{resource}})
		require.NoError(t, err)
		return deployed.Definitions[0].Key
	}
	const task = "serviceTask; job weigh; each box =boxes; collect weights =weight\n"
	first := deploy("weigh: " + task + "start -> weigh -> end")
	second := deploy("scale: " + task + "count: scriptTask; script n =count(weights)\nstart -> scale -> count")

	var boxes, weights []int
	for n := range items {
		boxes = append(boxes, n)
		weights = append(weights, 2*n)
	}
	started, err := engine.Start(boundedContext(t), client.StartRequest{DefinitionKey: first, Variables: object{"boxes": boxes}})
	require.NoError(t, err)

	var weighed atomic.Int64
	work := func(until func() bool) {
		ctx, stop := context.WithCancel(t.Context())
		stopped := make(chan error)
		go func() {
			stopped <- engine.Work(ctx, "weigh", func(_ context.Context, job client.Job) (any, error) {
				var item struct{ Box int }
				weighed.Add(1)
				err := json.Unmarshal(job.Variables, &item)
				return object{"weight": 2 * item.Box}, err
			}, client.WorkOptions{Concurrency: 128, FetchVariables: []string{"box"}})
		}()
		await(t, "enough boxes are weighed", until)
		stop()
		require.NoError(t, <-stopped)
	}
	work(func() bool { return weighed.Load() > items/4 })

	// It is refused until all the items have begun.
	migration := client.MigrateRequest{InstanceKey: started.InstanceKey, DefinitionKey: second, Mappings: map[string]string{"weigh": "scale"}}
	await(t, "the instance is migrated", func() bool { return engine.Migrate(boundedContext(t), migration) == nil })
	c.killAll()
	c.revive(c.Nodes...)
	work(func() bool {
		view, err := engine.View(boundedContext(t), started.InstanceKey, 0)
		return err == nil && view.State != client.Active
	})

	ended, err := engine.Instance(boundedContext(t), started.InstanceKey)
	require.NoError(t, err)
	result := decode[struct {
		Weights []int
		N       int
	}](t, string(ended.Variables))
	require.Equal(t, weights, result.Weights)
	require.Equal(t, items, result.N)
}
