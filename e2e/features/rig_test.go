// Package features times each feature through each interface, one request at a time, on three nodes with a core each:
//
//	go test ./e2e/features -run '^$' -bench . -benchtime 20x
//
// Beside the mean, it reports the median and the nodes' CPU time. That includes what they spend when idle, and on preparations.
package features

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/gateway/zeebepb"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

// A rig is a cluster, with clients of each kind on its first node.
type rig struct {
	// B is the benchmark that is running.
	*testing.B
	ctx         context.Context
	cluster     *localcluster.Cluster
	dir, binary string
	stream      *client.Client
	zeebe       zeebepb.GatewayClient
}

func newRig(b *testing.B) *rig {
	const nodes = 3
	r := &rig{B: b, ctx: b.Context(), dir: b.TempDir()}
	r.binary = filepath.Join(r.dir, "millrace")
	build := exec.Command("go", "build", "-trimpath", "-o", r.binary, "../../cmd/millrace")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	r.must(build.Run())
	config := localcluster.Config{Nodes: nodes, Binary: r.binary, Flags: []string{"--backup-dir", filepath.Join(r.dir, "backups")}}
	if cpus := localcluster.AllowedCPUs(); len(cpus) > nodes {
		config.CPUs = cpus[:nodes]
		r.must(localcluster.PinSelf(cpus[nodes:]))
		b.Cleanup(func() { r.must(localcluster.PinSelf(cpus)) })
	}
	var err error
	r.cluster, err = localcluster.Start(config)
	r.must(err)
	b.Cleanup(func() { r.must(r.cluster.Close()) })
	r.must(r.cluster.WaitReady(r.ctx))
	r.stream, err = client.Dial(r.cluster.GRPCAddresses()[:1])
	r.must(err)
	conn, err := r.cluster.Login.DialGRPC(r.cluster.Nodes[0].GRPC)
	r.must(err)
	r.zeebe = zeebepb.NewGatewayClient(conn)
	b.Cleanup(func() { r.must(errors.Join(r.stream.Close(), conn.Close())) })
	return r
}

func (r *rig) must(err error) {
	r.Helper()
	require.NoError(r.B, err)
}

func (r *rig) check(_ any, err error) {
	r.Helper()
	r.must(err)
}

// A feature is one thing to time, in the ways that there are to ask for it. Each is given the key that prepare returns.
type feature struct {
	prepare                      func() int64
	rest, zeebe, stream, command func(key int64)
}

func (r *rig) time(name string, f feature) {
	ways := []string{"rest", "zeebe", "stream", "command"}
	for i, do := range []func(int64){f.rest, f.zeebe, f.stream, f.command} {
		if do != nil {
			r.Run(name+"/"+ways[i], func(b *testing.B) {
				defer func(outer *testing.B) { r.B = outer }(r.B)
				r.B = b
				r.repeat(f.prepare, do)
			})
		}
	}
}

func (r *rig) repeat(prepare func() int64, do func(int64)) {
	var times []time.Duration
	var key int64
	before := r.cpu()
	for r.Loop() {
		if prepare != nil {
			r.StopTimer()
			key = prepare()
			r.StartTimer()
		}
		began := time.Now()
		do(key)
		times = append(times, time.Since(began))
	}
	slices.Sort(times)
	r.ReportMetric(times[len(times)/2].Seconds()*1000, "p50-ms")
	r.ReportMetric((r.cpu()-before).Seconds()*1000/float64(len(times)), "cpu-ms/op")
}

func (r *rig) cpu() (total time.Duration) {
	for _, n := range r.cluster.Nodes {
		total += n.Usage().CPU
	}
	return total
}

func (r *rig) get(path string, args ...any) []byte {
	return r.call("GET", fmt.Sprintf(path, args...), "", nil)
}

func (r *rig) post(path, body string, args ...any) []byte {
	return r.call("POST", path, "application/json", fmt.Appendf(nil, body, args...))
}

func (r *rig) call(method, path, contentType string, body []byte) []byte {
	req, err := http.NewRequestWithContext(r.ctx, method, "http://"+r.cluster.Nodes[0].HTTP+path, bytes.NewReader(body))
	r.must(err)
	req.Header.Set("Content-Type", contentType)
	resp, err := http.DefaultClient.Do(req)
	r.must(err)
	defer resp.Body.Close()
	reply := bytes.NewBuffer(make([]byte, 0, max(0, resp.ContentLength)+bytes.MinRead))
	r.check(io.Copy(reply, resp.Body))
	require.Less(r.B, resp.StatusCode, 300, "%s: %.500s", path, reply.Bytes())
	return reply.Bytes()
}

func decode[T any](r *rig, reply []byte) (value T) {
	r.must(json.Unmarshal(reply, &value))
	return value
}

// command runs the program with the words of a line.
func (r *rig) command(input []byte, line string, args ...any) {
	cmd := exec.Command(r.binary, append(strings.Fields(fmt.Sprintf(line, args...)), "--address", r.cluster.Nodes[0].HTTP)...)
	cmd.Stdin = bytes.NewReader(input)
	output, err := cmd.CombinedOutput()
	require.NoError(r.B, err, "%.500s", output)
}

func (r *rig) deploy(name string, content []byte) {
	r.check(r.stream.Deploy(r.ctx, client.DeployRequest{Resources: []client.Resource{{Name: name, Content: content}}}))
}

func (r *rig) deploySketch(process, sketch string) {
	r.deploy(process+".bpmn", bpmntest.Sketch(process, sketch))
}

func (r *rig) start(process string, variables []byte) int64 {
	started, err := r.stream.Start(r.ctx, client.StartRequest{ProcessID: process, Variables: variables})
	r.must(err)
	return started.InstanceKey
}

// firstWait returns the key of the job or the user task at which an instance waits.
func (r *rig) firstWait(instanceKey int64) int64 {
	instance, err := r.stream.Instance(r.ctx, instanceKey)
	r.must(err)
	return instance.Waits[0].Key
}
