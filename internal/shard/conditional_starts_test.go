package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/state"
)

func evaluateConditions(doc []byte) *api.Request {
	return &api.Request{Op: &api.Request_EvaluateConditions{EvaluateConditions: &api.EvaluateConditions{Variables: doc}}}
}

func TestAnEvaluationStartsOneInstanceForEachTrueConditionOnce(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("weather", `
hot: startEvent; when =heat > 30
warm: startEvent; when =heat > 20
cold: startEvent; when =heat < 0
windy: startEvent; when =wind > 8
broken: startEvent; when =assert(true, false)
hot -> end
warm -> end
cold -> end
windy -> end
broken -> end`)
	c.deploy("plain", "start -> end")
	evaluation := func(doc string) *record.Command { return c.command("r", "k1", evaluateConditions([]byte(doc))) }
	first := c.submit(evaluation(`{"heat":31}`))
	var starts []string
	for _, started := range first.Started.Instances {
		met := c.journal(started.Key, 1)[1]
		require.Equal(t, []any{"CONDITION_MET", "r", first.Key, `{"heat":31}`}, []any{met.Type, met.RequestId, met.Key, string(met.Variables)})
		starts = append(starts, met.ElementId)
	}
	require.Equal(t, []string{"hot", "warm"}, starts)

	c.deploy("later", "any: startEvent; when =true\nany -> end")
	again := c.submit(evaluation(`{"heat":31}`))
	require.Equal(t, []any{first.Key, first.Started.String()}, []any{again.Key, again.Started.String()})
	require.Equal(t, api.Code_REQUEST_ID_REUSED, c.submit(evaluation(`{"heat":32}`)).Code)
	require.Len(t, c.allInstances(), 2)
	c.mustLeaveNothing()
}

func TestAnEvaluationIsAnsweredOnceItsSignalWaitsAreOpen(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", `
any: startEvent; when =true
one: intermediateCatchEvent; signal s1
two: intermediateCatchEvent; signal s2
any -> one
any -> two`)
	cmd := c.command("r", "k1", evaluateConditions(nil))
	require.True(t, c.shards[0].BarrierIsPending(c.submit(cmd).Barrier), "one of the names has its directory on another shard")
	c.settle()
	require.Equal(t, 2, c.countEvents(c.submit(cmd).Started.Instances[0].Key, "SIGNAL_WAIT_OPENED"))
}

func TestATimerStartEventCanHaveAnExpression(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "start: startEvent; cycle =cycle(2, @\"PT1S\")\nstart -> end")
	for range 3 {
		c.now += state.Second
		c.settle()
	}
	require.Len(t, c.allInstances(), 2)
}
