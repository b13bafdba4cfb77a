package frontend

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/loop/looptest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestIdenticalReadsShareOnlyAGatheringThatBeginsAfterThem(t *testing.T) {
	l := new(looptest.Manual)
	s := newSharing(&core{Config: Config{Runtime: l, Loop: l}})
	var begun []func(*api.Response)
	var answers []*api.Response
	ask := func(times int, definition uint64) {
		for range times {
			s.do(&api.Request{Op: &api.Request_Count{Count: &api.Count{DefinitionKey: definition}}},
				func(response *api.Response) { answers = append(answers, response) },
				func(done func(*api.Response)) { begun = append(begun, done) })
		}
		l.Advance(0)
	}
	finish := func(gathering int) (answered []*api.Response) {
		answers = nil
		begun[gathering](&api.Response{Key: uint64(gathering)})
		l.Advance(0)
		return answers
	}

	ask(4, 1)
	require.Len(t, begun, 1)
	require.Len(t, finish(0), 1, "the others came after it had begun")
	require.Len(t, begun, 2)

	ask(2, 1)
	l.Advance(shareWait)
	require.Len(t, begun, 3, "a slow gathering holds up the next")
	require.Len(t, finish(2), 2)
	shared := finish(1)
	require.Len(t, shared, 3)
	require.EqualValues(t, 1, shared[0].Key)
	require.NotSame(t, shared[0], shared[1])
	require.Empty(t, s.rounds)

	ask(1+maxSharers, 1)
	ask(1, 2)
	require.Len(t, begun, 6)
}
