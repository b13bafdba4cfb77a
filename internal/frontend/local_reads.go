package frontend

import (
	"time"

	"github.com/millrace-io/millrace/internal/platform/fair"
	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// The flows of local reads. Evaluations are spread over several by their decision.
const (
	definitionSearchFlow = iota
	resourceFlow
	firstDecisionFlow

	decisionFlows = 8
)

const (
	// maxDefinitionSearchCost bounds the matching of one search of definitions.
	maxDefinitionSearchCost = 200 * time.Millisecond
	// costOfReplyByte is what the node will spend to encode a byte of a reply for the client.
	costOfReplyByte = 5 * time.Nanosecond
)

var localReadLimits = fair.Limits{Flows: firstDecisionFlow + decisionFlows, Tasks: 4096, Bytes: 8 << 20, Timeout: 2 * time.Second}

// localReads runs the reads that need no shard: searches of definitions, reads of deployed files, and
// evaluations of decisions. They wait in a fair queue on a background loop, so together they take at
// most a quarter of one core.
type localReads struct {
	loop  loop.Loop
	queue *fair.Queue
	// processNames belongs to Frontend.processName.
	processNames map[*api.Definition]string
	// identities belongs to Frontend.identitiesOf.
	identities map[*api.Definition]*record.Identities
}

func newLocalReads(runtime loop.Runtime, l loop.Loop) *localReads {
	return &localReads{l, fair.NewQueue(runtime, l, localReadLimits), map[*api.Definition]string{}, map[*api.Definition]*record.Identities{}}
}

// run calls done with what answer returns, or with a refusal. It is safe on any goroutine.
func (r *localReads) run(flow, bytes int, answer func() *api.Response, done func(*api.Response)) {
	task := &fair.Task{
		Bytes: bytes,
		Slice: func() (time.Duration, bool) {
			response := answer()
			cost := costOfReplyByte * time.Duration(response.SizeVT())
			done(response)
			return cost, true
		},
		Drop: func(fair.Reason) {
			done(api.NoRoomForRead(api.Reason_NODE_FULL, "this node has too many reads like this one under way"))
		},
	}
	r.loop.Post(func() { r.queue.Add(flow, task) })
}
