package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

func TestOneWorkerOnOneNodeGetsEveryJob(t *testing.T) {
	t.Parallel()
	c := found(t, 7)
	const perRound = 100
	for worker, wait := range []int{10_000, -1} {
		queue := fmt.Sprint("queue", wait)
		d := c.endpoint(6 * worker)
		// In the first round the jobs are there before the worker; in the second it is known already.
		for round := range 2 {
			unpacked := map[rest.Key]bool{}
			for i := range perRound {
				unpacked[c.endpoint(i).start(order{ref: fmt.Sprint(queue, round, i), queue: queue})] = true
			}
			await(t, "the worker has had every job", func() bool {
				for _, job := range d.activate(queue, wait) {
					require.True(t, unpacked[job.ProcessInstanceKey], "a job was handed out after its completion")
					d.must(completion(job.JobKey))
					delete(unpacked, job.ProcessInstanceKey)
				}
				return len(unpacked) == 0
			})
		}
	}
}

func TestANodeThatJoinsLaterServesRequests(t *testing.T) {
	t.Parallel()
	c := found(t, 3)
	early := order{ref: "early"}
	key := c.endpoint(0).start(early)

	peers := strings.Join([]string{c.Nodes[0].Peer, c.Nodes[1].Peer, c.Nodes[2].Peer}, ",")
	late := launch(t, localcluster.Config{Nodes: 1, Flags: []string{"--join", peers, "--expect", "3", "--machine", "late"}}).endpoint(0)
	picture := late.cluster()
	require.Equal(t, c.endpoint(0).cluster().ID, picture.ID)
	require.EqualValues(t, 4, picture.Self)

	require.Equal(t, key, late.nextJob("early").ProcessInstanceKey)
	late.finish(key, early)
	require.Empty(t, answer[rest.Deployment](late, deployment(orderModel+"<!-- 2 -->")).UnreachedNodes)
	require.EqualValues(t, 2, c.endpoint(1).instance(late.start(order{ref: "late"})).ProcessDefinitionVersion)
	require.Len(t, c.endpoint(2).cluster().Nodes, 4)
}

func TestANodeMayReturnOnOtherPorts(t *testing.T) {
	t.Parallel()
	c := found(t, 3)
	o := order{ref: "o-1"}
	n := c.Nodes[1]
	id := c.endpoint(1).cluster().Self
	key := c.endpoint(1).start(o)
	require.NoError(t, n.Stop())
	n.HTTP, n.GRPC = n.GRPC, n.HTTP
	c.revive(n)
	await(t, "the others list its new addresses", func() bool {
		return slices.ContainsFunc(c.endpoint(0).cluster().Nodes, func(listed rest.Node) bool {
			return listed.ID == id && listed.Address == n.HTTP && listed.GRPCAddress == n.GRPC
		})
	})
	require.Len(t, c.endpoint(0).cluster().Nodes, 3)
	c.endpoint(1).finish(key, o)
}
