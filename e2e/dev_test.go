package e2e

import (
	"bufio"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/examples/models"
	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

// launchDev runs `millrace dev` on free ports until the test ends.
func launchDev(t *testing.T) (d endpoint, httpAddress, grpcAddress string) {
	// It is killed, so it cannot remove its folder of documents.
	dev := program(t, []string{"TMPDIR=" + t.TempDir()}, binary, "dev", "--listen", "127.0.0.1:0", "--grpc-listen", "127.0.0.1:0")
	dev.Stdout = nil
	output, err := dev.StdoutPipe()
	require.NoError(t, err)
	keepRunning(t, dev)
	ready, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	addresses := regexp.MustCompile(`127\.0\.0\.1:\d+`).FindAllString(ready, -1)
	require.Len(t, addresses, 2, ready)
	return endpoint{t: t, address: addresses[0]}, addresses[0], addresses[1]
}

func pinning(at time.Time) request {
	return write("PUT", object{"timestamp": at.UnixMilli()}, "/v2/clock")
}

func TestADevNodeMovesItsClockAndPurges(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	d, _, _ := launchDev(t)
	clock := func() time.Time { return time.UnixMilli(read[struct{ Timestamp int64 }](d, "/v2/clock").Timestamp) }
	began := time.Date(2020, time.March, 1, 0, 0, 0, 0, time.UTC)
	d.must(pinning(began))
	d.must(deployment(string(models.Shipment)))
	variables := object{"customsRef": "C-1", "port": "Oslo", "hold": "PT48H", "returnWindow": "P7D"}
	start := post(object{"processDefinitionId": "shipment", "variables": variables}, "/v2/process-instances")
	key := answer[rest.Started](d, start).ProcessInstanceKey
	d.pack(key)
	d.must(post(object{"name": "customs-cleared", "correlationKey": "C-1", "timeToLive": 1000}, "/v2/messages/publication"))

	// A pin is answered once the engine is at rest, so nothing here polls.
	d.must(pinning(began))
	d.must(pinning(began.Add(2*day - time.Millisecond)))
	require.Equal(t, "hold", d.instance(key).Waits[0].ElementID)
	d.must(pinning(began.Add(2 * day)))
	require.Equal(t, "return-window", d.instance(key).Waits[0].ElementID)
	require.Equal(t, 409, d.try(pinning(began)).status, "a shard's time cannot go back")
	require.Equal(t, 400, d.try(write("PUT", object{}, "/v2/clock")).status)

	future := time.Now().Add(1000 * day).Truncate(time.Millisecond)
	d.must(pinning(future))
	require.Equal(t, "COMPLETED", d.instance(key).State)
	d.must(post(nil, "/v2/clock/reset"))
	await(t, "the clock runs on", func() bool { return clock().After(future) })

	d.must(post(nil, "/api/v1/purge"))
	require.True(t, clock().Before(future))
	require.Equal(t, 404, d.try(get("/api/v1/instances/%d", key)).status)
	require.Equal(t, 404, d.send(start).status)
	d.must(get("/readyz"))
}

func TestAnOrdinaryNodeRefusesTheClockAndThePurge(t *testing.T) {
	t.Parallel()
	d := launch(t, localcluster.Config{Nodes: 1}).endpoint(0)
	for _, r := range []request{pinning(time.Now().Add(time.Hour)), post(nil, "/v2/clock/reset"), post(nil, "/api/v1/purge")} {
		require.Equal(t, 403, d.try(r).status)
	}
}

func TestADevNodeShowsItsVersionAndADeploymentItsWarnings(t *testing.T) {
	t.Parallel()
	d, _, _ := launchDev(t)
	require.NotEmpty(t, d.cluster().Nodes[0].Version)
	file := filepath.Join(t.TempDir(), "leftover.bpmn")
	require.NoError(t, os.WriteFile(file, bpmntest.Sketch("leftover", "look: userTask; with userTask; job old\nstart -> look"), 0o600))
	require.Regexp(t, `^Warning: .*leftover.bpmn:.* ignores zeebe:taskDefinition.*\nDeployed leftover`, d.run("deploy", file))
}

func TestMovingTheClockPastTimersGetsNoStartRefused(t *testing.T) {
	t.Parallel()
	d, _, _ := launchDev(t)
	now := time.Date(2031, time.May, 1, 8, 0, 0, 0, time.UTC)
	d.must(pinning(now))
	d.must(deployment(string(bpmntest.Sketch("p", "nap: serviceTask; job nap\nlate: boundaryEvent; on nap; duration PT9H\n"+
		"tick: boundaryEvent; on nap; cycle R/PT1H; non-interrupting\nstart -> nap"))))
	// A new leader excuses any lateness for its first second.
	for began := time.Now(); time.Since(began) < 2*time.Second; {
		d.must(post(object{"processDefinitionId": "p"}, "/v2/process-instances"))
		now = now.Add(24 * time.Hour)
		d.must(pinning(now))
		require.Equal(t, 200, d.try(post(object{"processDefinitionId": "p"}, "/v2/process-instances")).status)
	}
}
