package e2e

import (
	"flag"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

var (
	waitingJobs  = flag.Int("waiting-jobs", 300_000, "the backlog of each node in BenchmarkCostOfAJob")
	fairnessKeys = flag.String("fairness-keys", "0,10,1000000", "how many keys its nodes' jobs have. With 0 they have no priority either")
)

// A backlog is a node on which many jobs of one type wait.
type backlog struct {
	*testing.B
	node   *localcluster.Node
	client *client.Client
	keys   int
}

func newBacklog(b *testing.B, keys int) *backlog {
	nodes, err := localcluster.Start(localcluster.Config{Nodes: 1, Binary: binary, Flags: []string{"--cores", "2", "--memory", "4GiB"}})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, nodes.Close()) })
	require.NoError(b, nodes.WaitReady(b.Context()))
	c, err := client.Dial(nodes.GRPCAddresses())
	require.NoError(b, err)
	b.Cleanup(func() { _ = c.Close() })
	task := "book: serviceTask; job book"
	if keys > 0 {
		task += "; priority =1; fairness =customer"
	}
	model := client.Resource{Name: "p.bpmn", Content: bpmntest.Sketch("parcel", task+"\nstart -> book -> end")}
	_, err = c.Deploy(b.Context(), client.DeployRequest{Resources: []client.Resource{model}})
	require.NoError(b, err)
	return &backlog{b, nodes.Nodes[0], c, keys}
}

// cpuFor makes many calls at once, and returns the node's processor time for them.
func (l *backlog) cpuFor(calls, atOnce int, call func(n int) error) time.Duration {
	before := l.node.Usage().CPU
	var next atomic.Int64
	var callers errgroup.Group
	for range atOnce {
		callers.Go(func() (err error) {
			for n := int(next.Add(1)); n <= calls && err == nil; n = int(next.Add(1)) {
				err = call(n - 1)
			}
			return err
		})
	}
	require.NoError(l, callers.Wait())
	return l.node.Usage().CPU - before
}

func (l *backlog) fill() {
	cpu := l.cpuFor(*waitingJobs, 2000, func(n int) error {
		_, err := l.client.Start(l.Context(), client.StartRequest{ProcessID: "parcel", Variables: object{"customer": n % max(1, l.keys)}})
		return err
	})
	fmt.Printf("%d keys: a start takes %s\n", l.keys, cpu/time.Duration(*waitingJobs))
}

// work returns the processor time for handing out one job, and for completing it.
func (l *backlog) work() (handingOut, completing time.Duration) {
	const polls, perPoll = 500, 32
	taken := make([][]client.Job, polls)
	handingOut = l.cpuFor(polls, 8, func(n int) error {
		for len(taken[n]) < perPoll {
			jobs, err := l.client.ActivateJobs(l.Context(), client.ActivateJobsRequest{Type: "book", Timeout: time.Hour, MaxJobs: perPoll - len(taken[n])})
			if err != nil {
				return err
			}
			taken[n] = append(taken[n], jobs...)
		}
		return nil
	})
	completing = l.cpuFor(polls*perPoll, 256, func(n int) error {
		return l.client.CompleteJob(l.Context(), client.CompleteJobRequest{JobKey: taken[n/perPoll][n%perPoll].Key})
	})
	return handingOut / (polls * perPoll), completing / (polls * perPoll)
}

// BenchmarkCostOfAJob prints a real node's processor time for a job, with and without fairness keys, in alternating rounds.
// Run it with -benchtime 1x. The figures are in journal/2027-01-10-job-flow.md.
func BenchmarkCostOfAJob(b *testing.B) {
	var backlogs []*backlog
	var filling errgroup.Group
	for keys := range strings.SplitSeq(*fairnessKeys, ",") {
		count, err := strconv.Atoi(keys)
		require.NoError(b, err)
		l := newBacklog(b, count)
		backlogs = append(backlogs, l)
		filling.Go(func() error {
			l.fill()
			return nil
		})
	}
	require.NoError(b, filling.Wait())
	time.Sleep(20 * time.Second) // The stores finish their compactions.
	for range 7 {
		for _, l := range backlogs {
			handingOut, completing := l.work()
			fmt.Printf("%d keys: handing out %s, completing %s\n", l.keys, handingOut, completing)
		}
	}
}
