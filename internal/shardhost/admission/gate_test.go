package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/platform/loop/looptest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/shardhost/term"
	"github.com/millrace-io/millrace/internal/testing/short"
)

const (
	alarmClock       = "ring: intermediateCatchEvent; date =due\nstart -> ring -> end"
	costlyAlarmClock = "price: scriptTask; script n =count(for i in 1..1000 return i)\nring: intermediateCatchEvent; date =due\nstart -> price -> ring -> end"
)

// hotTime is a day after the beginning of a test.
var hotTime = looptest.Epoch.Add(24 * time.Hour).UnixMilli()

// A countingClock counts the previews, each of which reads the wall clock once.
type countingClock struct {
	looptest.Manual
	previews int
}

func (c *countingClock) Wall() time.Time {
	c.previews++
	return c.Manual.Wall()
}

// gatesWithHotSpots returns the gates of a node's shards, on each of which every process has a hot spot at hotTime.
// A process's number is also that of its definition, and the first is 1.
func gatesWithHotSpots(t *testing.T, shards int, sketches ...string) (*countingClock, []*Gate, []*bpmn.Process) {
	clock := new(countingClock)
	budget := new(PreviewBudget)
	var gates []*Gate
	for range shards {
		gates = append(gates, &Gate{replica: &term.Replica{Runtime: clock}, budget: budget})
	}
	var models []*bpmn.Process
	for n, sketch := range sketches {
		model, err := bpmn.ParseProcess("p.bpmn", "p", bpmntest.Sketch("p", sketch))
		require.NoError(t, err)
		models = append(models, model)
		for _, g := range gates {
			g.add(&hotSpot{process: uint64(n + 1), first: hotTime, last: hotTime, cause: shard.TimerSample{TimerSite: shard.TimerSite{Definition: uint64(n + 1)}}}, model)
		}
	}
	return clock, gates, models
}

func (g *Gate) refuses(process, definition uint64, command []byte) bool {
	_, ok := g.reserve(process, definition, command)
	return !ok
}

func startDueAt(due int64) []byte {
	variables := fmt.Appendf(nil, `{"due":%q}`, time.UnixMilli(due).UTC().Format(time.RFC3339Nano))
	command, _ := (&record.Command{Request: &api.Request{Op: &api.Request_Start{Start: &api.Start{Variables: variables}}}}).MarshalVT()
	return command
}

func TestPreviewsTakeAFifthOfTheControlLoopHoweverManyShardsTheNodeLeads(t *testing.T) {
	const span, timePerWork = 2 * time.Second, 10 * time.Nanosecond
	clock, gates, models := gatesWithHotSpots(t, 16, costlyAlarmClock)
	start := startDueAt(hotTime)
	for range span / time.Millisecond {
		clock.Advance(time.Millisecond)
		for _, g := range gates {
			g.refuses(1, 1, start)
		}
	}
	_, work := preview(models[0], start, 0)
	require.InDelta(t, 0.2, float64(time.Duration(clock.previews*work)*timePerWork)/float64(span), 0.02)
}

func TestOneProcessCannotUseUpThePreviewsOfAnother(t *testing.T) {
	short.Skip(t)
	clock, gates, _ := gatesWithHotSpots(t, 16, costlyAlarmClock, alarmClock)
	for range 2000 {
		clock.Advance(time.Millisecond)
		for _, g := range gates {
			g.refuses(1, 1, startDueAt(hotTime))
		}
		require.True(t, gates[0].refuses(2, 2, startDueAt(hotTime)))
		require.False(t, gates[0].refuses(2, 2, startDueAt(hotTime+1)))
	}
}

func TestStartsForOtherTimesAreNotRefusedForWantOfAPreview(t *testing.T) {
	clock, gates, _ := gatesWithHotSpots(t, 1, costlyAlarmClock)
	for range 500 {
		clock.Advance(time.Millisecond)
		require.False(t, gates[0].refuses(1, 1, startDueAt(hotTime+1)))
	}
	require.Less(t, clock.previews, 500, "the test needs more starts than can be previewed")

	clock.Advance(time.Second)
	for range 500 {
		clock.Advance(time.Millisecond)
		require.True(t, gates[0].refuses(1, 1, startDueAt(hotTime)))
	}
}
