package frontend

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestLargeDeploymentsUnderWayAreBoundedAndLeaveRoomForSmallOnes(t *testing.T) {
	f, _ := stalledFrontend(t)
	deploy := func(content []byte) (code api.Code) {
		op := &api.Deploy{Resources: []*api.Resource{{Name: "p.bpmn", Content: content}}}
		f.Submit(context.Background(), &api.Request{RequestId: "r", Op: &api.Request_Deploy{Deploy: op}}, 0, func(r *api.Response) { code = r.Code })
		return code
	}
	small := bpmntest.Sketch("p", "start -> end")
	padding := bytes.Repeat([]byte(" "), 1<<20)
	for range 10 {
		require.Equal(t, api.Code_INVALID_ARGUMENT, deploy(padding), "one that has been answered counts no longer")
	}
	accepted := 0
	for ; accepted < 20 && deploy(append(bytes.Clone(small), padding...)) == api.Code_OK; accepted++ {
	}
	require.Equal(t, 3, accepted)
	require.Equal(t, api.Code_RESOURCE_EXHAUSTED, deploy(padding))
	require.Equal(t, api.Code_OK, deploy(small))
}
