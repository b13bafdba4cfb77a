//go:build clients

package e2e

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

// installed is where `make test-clients` puts Camunda's clients, as their registries have them.
const installed = "../.clients/"

// A stockClient is one of Camunda's clients, on one protocol.
type stockClient struct {
	name string
	// driver is the command that makes calls for the tests. zbctl needs none.
	driver []string
	// workers are the commands that work the jobs of the process "shipment".
	workers [][]string
	env     []string
	// rest says that its calls go to /v2, header that its driver can give any call a
	// request id, and streams that it can have jobs pushed to it.
	rest, header, streams bool
}

var (
	javaClasses = installed + "java:" + installed + "java/*"
	javaDriver  = []string{"java", "-cp", javaClasses, "Driver"}
	javaWorker  = [][]string{{"java", "-cp", javaClasses, "ShipmentWorker"}}
	nodeWorker  = [][]string{{"node", installed + "typescript/worker.js"}}

	javaREST = stockClient{name: "java", driver: javaDriver, workers: javaWorker, rest: true}
	javaGRPC = stockClient{name: "java-grpc", driver: javaDriver, workers: javaWorker, streams: true, env: []string{"CAMUNDA_PREFER_REST=false"}}

	stockClients = []stockClient{
		javaREST, javaGRPC,
		{name: "node", driver: []string{"node", installed + "typescript/driver.mjs", "grpc"}, workers: nodeWorker, header: true, streams: true},
		{name: "node-rest", driver: []string{"node", installed + "typescript/driver.mjs", "rest"}, workers: nodeWorker, rest: true},
		{
			name: "pyzeebe", driver: []string{installed + "python/bin/python", "testdata/clients/driver.py"}, header: true, streams: true,
			workers: [][]string{{installed + "python/bin/python", "../examples/workers/python/worker.py"}},
		},
		{name: "zbctl", workers: [][]string{
			{installed + "zbctl", "create", "worker", "book-carrier", "--timeout=10s", `--handler=sed s/"trackingNumber":"/"customsRef":"CUSTOMS-/`},
			{installed + "zbctl", "create", "worker", "reroute", "--timeout=10s", "--handler=sed s/Rotterdam/Antwerp/"},
		}},
	}
)

// forEach gives each client a test of its own.
func forEach(t *testing.T, clients []stockClient, test func(*testing.T, stockClient)) {
	for _, client := range clients {
		t.Run(client.name, func(t *testing.T) {
			t.Parallel()
			test(t, client)
		})
	}
}

// addressing points every client at a cluster, by the variables that its makers document.
func (s stockClient) addressing(scheme, httpAddress, grpcAddress string) []string {
	web := scheme + "://" + httpAddress
	switch {
	case strings.HasPrefix(s.name, "java"):
		return []string{"CAMUNDA_REST_ADDRESS=" + web, "CAMUNDA_GRPC_ADDRESS=" + scheme + "://" + grpcAddress}
	case strings.HasPrefix(s.name, "node"):
		return []string{"ZEEBE_REST_ADDRESS=" + web, "ZEEBE_GRPC_ADDRESS=" + strings.Replace(scheme, "http", "grpc", 1) + "://" + grpcAddress}
	}
	return []string{"ZEEBE_ADDRESS=" + grpcAddress, fmt.Sprint("ZEEBE_INSECURE_CONNECTION=", scheme == "http")}
}

// A reply is what a client made of an answer. Each call sets what it has.
type reply struct {
	Key       rest.Key
	Brokers   int
	Variables object
	// Facts is whatever else was read from the answer.
	Facts []string
	Error string
}

// A session makes one call at a time with a stock client.
type session struct {
	t   *testing.T
	try func(call string, args object) reply
}

func (s stockClient) open(t *testing.T, env []string) session {
	env = append(env, s.env...)
	if s.driver == nil {
		return session{t, func(call string, args object) reply { return zbctl(t, env, call, args) }}
	}
	driver := program(t, env, s.driver...)
	driver.Stdout = nil
	calls, err := driver.StdinPipe()
	require.NoError(t, err)
	output, err := driver.StdoutPipe()
	require.NoError(t, err)
	keepRunning(t, driver)
	replies := bufio.NewReader(output)
	return session{t, func(call string, args object) (r reply) {
		line := object{"call": call}
		maps.Copy(line, args)
		_ = output.(*os.File).SetReadDeadline(time.Now().Add(hangTimeout))
		_ = json.NewEncoder(calls).Encode(line) // If the driver has ended, reading says so.
		answer, err := replies.ReadBytes('\n')
		if err := errors.Join(err, json.Unmarshal(answer, &r)); err != nil {
			r.Error = fmt.Sprintf("the driver answered %q: %v", answer, err)
		}
		return r
	}}
}

func (s session) must(call string, args object) reply {
	s.t.Helper()
	r := s.try(call, args)
	require.Empty(s.t, r.Error, "%s %v", call, args)
	return r
}

func (s session) refused(call string, args object, reason string) {
	s.t.Helper()
	require.Contains(s.t, s.try(call, args).Error, reason, "%s %v", call, args)
}

// insist repeats a call, with the same id, until it is acknowledged.
func (s session) insist(call string, args object) reply {
	s.t.Helper()
	for deadline := time.Now().Add(hangTimeout); ; time.Sleep(200 * time.Millisecond) {
		r := s.try(call, args)
		if r.Error == "" {
			return r
		}
		require.True(s.t, time.Now().Before(deadline), "gave up on %s %v: %s", call, args, r.Error)
	}
}

func (s session) deploy(files map[string]string) reply {
	s.t.Helper()
	var paths []string
	for name, content := range files {
		path := filepath.Join(s.t.TempDir(), name)
		require.NoError(s.t, os.WriteFile(path, []byte(content), 0o644))
		paths = append(paths, path)
	}
	return s.must("deploy", object{"files": paths})
}

func zbctl(t *testing.T, env []string, call string, args object) reply {
	text := func(name string) string { return fmt.Sprint(args[name]) }
	variables, _ := json.Marshal(args["variables"])
	files, _ := args["files"].([]string)
	command := exec.CommandContext(t.Context(), installed+"zbctl", map[string][]string{
		"topology":  {"status", "--output=json"},
		"deploy":    append([]string{"deploy"}, files...),
		"start":     {"create", "instance", text("process"), "--variables", string(variables)},
		"result":    {"create", "instance", text("process"), "--variables", string(variables), "--withResult"},
		"publish":   {"publish", "message", text("name"), "--correlationKey", text("correlationKey"), "--messageId", text("id")},
		"broadcast": {"broadcast", "signal", text("name"), "--variables", string(variables)},
		"cancel":    {"cancel", "instance", text("key")},
	}[call]...)
	command.Env = append(os.Environ(), env...)
	output, err := command.CombinedOutput()
	if err != nil {
		return reply{Error: fmt.Sprintf("%v: %s", err, output)}
	}
	var printed struct {
		Key, ProcessInstanceKey rest.Key
		Brokers                 []object
		Variables               string
	}
	// A cancellation is confirmed in words, and only a result has variables.
	_ = json.Unmarshal(output, &printed)
	r := reply{Key: cmp.Or(printed.ProcessInstanceKey, printed.Key), Brokers: len(printed.Brokers)}
	_ = json.Unmarshal([]byte(printed.Variables), &r.Variables)
	return r
}
