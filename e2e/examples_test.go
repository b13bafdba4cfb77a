package e2e

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/examples/models"
	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

// program prepares a command that ends with the test, and whose output is shown if that fails.
func program(t *testing.T, env []string, args ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), args[0], args[1:]...)
	output := new(bytes.Buffer)
	command.Env = append(os.Environ(), env...)
	command.Stdout = output
	command.Stderr = output
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the output of %v ends:\n%s", args, output.Bytes()[max(0, output.Len()-3000):])
		}
	})
	return command
}

func keepRunning(t *testing.T, command *exec.Cmd) {
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // It was killed.
}

// shipment is the variables with which the example workers take one through a port that will close.
func shipment(trackingNumber string) object {
	return object{"trackingNumber": trackingNumber, "port": "Rotterdam", "hold": "PT0.01S", "returnWindow": "PT0.01S"}
}

func TestTheGoExampleWorksAShipment(t *testing.T) {
	t.Parallel()
	c := launch(t, localcluster.Config{Nodes: 1})
	d := c.endpoint(0)
	worker := filepath.Join(t.TempDir(), "worker")
	require.NoError(t, program(t, nil, "go", "build", "-o", worker, "../examples/workers/go").Run())
	keepRunning(t, program(t, []string{"MILLRACE_GRPC_ADDRESS=" + c.Nodes[0].GRPC}, worker))

	d.must(deployment(string(models.Shipment)))
	key := answer[rest.Started](d, post(object{"processDefinitionId": "shipment", "variables": shipment("KP-1")}, "/v2/process-instances")).ProcessInstanceKey
	d.waitOf(key, "SIGNAL")
	d.must(post(object{"signalName": "port-closed-Rotterdam"}, "/v2/signals/broadcast"))
	d.must(post(object{"name": "customs-cleared", "correlationKey": "CUSTOMS-KP-1", "timeToLive": 3_600_000}, "/v2/messages/publication"))
	d.awaitState(key, "COMPLETED")
	require.Contains(t, string(d.instance(key).Variables), `"port":"Antwerp"`)
}
