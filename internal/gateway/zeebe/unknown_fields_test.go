package zeebe

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
	"github.com/millrace-io/millrace/internal/gateway/zeebepb"
)

func TestAFieldOfANewerProtocolIsRefusedUnlessItIsEmpty(t *testing.T) {
	client := zeebepb.NewGatewayClient(connect(t, new(gatewaytest.Script)))
	const versionTag = 11
	for tag, want := range map[string]codes.Code{"": codes.OK, "stable": codes.Unimplemented} {
		start := &zeebepb.Start{ProcessId: "p"}
		start.ProtoReflect().SetUnknown(protowire.AppendString(protowire.AppendTag(nil, versionTag, protowire.BytesType), tag))
		_, err := client.CreateProcessInstance(t.Context(), start)
		require.Equal(t, want, status.Code(err))
		_, err = client.CreateProcessInstanceWithResult(t.Context(), &zeebepb.AwaitedStart{Start: start})
		require.Equal(t, want, status.Code(err))
	}
}
