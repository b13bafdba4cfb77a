package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/millrace-io/millrace/internal/gateway/zeebepb"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

func TestWhyMissesAStreamThatHasDiedWithAJob(t *testing.T) {
	t.Parallel()
	c := launch(t, localcluster.Config{Nodes: 1})
	d := c.endpoint(0)
	d.deploySketch("parcel", "book: serviceTask; job book\nstart -> book -> end")
	d.startAs("parcel", "", nil)
	conn, err := grpc.NewClient(c.GRPCAddresses()[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	stream, err := zeebepb.NewGatewayClient(conn).StreamActivatedJobs(boundedContext(t), &zeebepb.Subscription{Type: "book", Timeout: 3_600_000})
	require.NoError(t, err)
	_, err = stream.Recv()
	require.NoError(t, err)
	require.NoError(t, conn.Close())

	require.Contains(t, d.awaitCause(d.startAs("parcel", "", nil), "NO_WORKER").Findings[0].Text, "Workers hold 1 of this type.")
}
