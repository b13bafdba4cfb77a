package e2e

import (
	"strings"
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

	waiting := d.startAs("parcel", "", nil)
	finding := d.awaitCause(waiting, "NO_WORKER").Findings[0]
	require.Contains(t, finding.Text, "Workers hold 1 of this type.")
	require.Contains(t, finding.Advice, "start another")

	d.run("job-limits", "set", "book", "--max-active", "1")
	await(t, "the advice names the limit, under which another worker would get nothing", func() bool {
		return strings.Contains(d.why(waiting).Findings[0].Advice, "job-limits set")
	})
}
