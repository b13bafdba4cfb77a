package shardhost

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/platform/loop/looptest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/shardhost/scheduler"
)

// readsOfAnUnparsedModel sends reads of an instance whose costly model is not in memory. The parser moves only with its own clock.
func readsOfAnUnparsedModel(t *testing.T, reads int) (r *rig, parser *looptest.Manual, replies map[wire.Reply_Status]int) {
	r = newRig(t)
	r.log(&record.Command{Model: &record.Model{
		Definition: &api.Definition{Key: 2, ProcessId: "large", Version: 1}, ParseWork: 4 * shard.SliceParseWork,
		Xml: bpmntest.Sketch("large", "sign: userTask\nstart -> sign"),
	}})
	read := new(api.GetInstance)
	start := &api.Request{RequestId: "r", Op: &api.Request_Start{Start: new(api.Start)}}
	r.Propose(flow.Ticket{}, wire.Marshal(&record.Command{Request: start, Definitions: []uint64{2}}), func(reply *wire.Reply) { read.InstanceKey = reply.Response.Key })
	r.clock.Advance(time.Second)
	r.host.Follow()
	parser = new(looptest.Manual)
	r.parsers = scheduler.NewParsers(parser, 1)
	r.open()
	r.host.ViewPaused = true // It would parse the model for its index.

	replies = map[wire.Reply_Status]int{}
	for range reads {
		r.host.Query(&wire.Call{Body: wire.Marshal(&api.Request{Op: &api.Request_GetInstance{GetInstance: read}})}, func(reply *wire.Reply) {
			require.Equal(t, api.Code_OK, reply.Response.GetCode())
			replies[reply.Status]++
		})
	}
	r.clock.Advance(time.Second)
	return r, parser, replies
}

func TestAReadLeavesItsCostlyModelToTheParser(t *testing.T) {
	r, parser, replies := readsOfAnUnparsedModel(t, 3)
	require.Empty(t, replies)
	before := r.host.Shard.ParseWork()
	parser.Advance(time.Millisecond)
	r.clock.Advance(time.Second)
	require.Equal(t, map[wire.Reply_Status]int{wire.Reply_DONE: 3}, replies)
	require.Equal(t, before, r.host.Shard.ParseWork())
}

func TestTheCallsThatWaitForAModelAreBoundedAndEndWithTheTerm(t *testing.T) {
	const reads = 3000
	r, _, replies := readsOfAnUnparsedModel(t, reads)
	require.GreaterOrEqual(t, replies[wire.Reply_OVERLOADED], reads-maxWaitingBytes/waiterOverhead)
	r.host.Follow()
	require.Equal(t, reads, replies[wire.Reply_OVERLOADED]+replies[wire.Reply_NOT_LEADER])
}
