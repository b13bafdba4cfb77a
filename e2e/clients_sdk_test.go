//go:build clients

package e2e

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// runAgainstDev runs a command in a folder, beside a `millrace dev` of its own.
func runAgainstDev(t *testing.T, dir string, args ...string) {
	t.Parallel()
	_, httpAddress, grpcAddress := launchDev(t)
	command := program(t, []string{"CAMUNDA_REST_ADDRESS=http://" + httpAddress, "CAMUNDA_GRPC_ADDRESS=http://" + grpcAddress}, args...)
	command.Dir = dir
	require.NoError(t, command.Run())
}

func installedPath(t *testing.T, name string) string {
	path, err := filepath.Abs(installed + name)
	require.NoError(t, err)
	return path
}

func TestStockClientsPassTheGuidesTests(t *testing.T) {
	t.Parallel()
	for language, command := range map[string][]string{
		"python":     {installedPath(t, "python-sdk/bin/python"), "test_shipment.py"},
		"typescript": {"node", installedPath(t, "typescript-sdk/shipment.test.js")},
		"java":       {"java", "-cp", installedPath(t, "java") + ":" + installedPath(t, "java/*"), "ShipmentTest"},
	} {
		t.Run(language, func(t *testing.T) { runAgainstDev(t, "../examples/testing/"+language, command...) })
	}
}

// Both clients are generated from Camunda's OpenAPI document, and reject a reply that does not match it.
func TestStockClientsAcceptEveryKindOfReply(t *testing.T) {
	t.Parallel()
	t.Run("python", func(t *testing.T) {
		runAgainstDev(t, "testdata/clients", installedPath(t, "python-sdk/bin/python"), "tour.py")
	})
	t.Run("typescript", func(t *testing.T) {
		t.Parallel()
		d, _, _ := launchDev(t)
		command := program(t, []string{"CAMUNDA_REST_ADDRESS=http://" + watched(d, hasCamundasReply).address}, "node", installedPath(t, "typescript-sdk/tour.mjs"))
		command.Dir = "testdata/clients"
		require.NoError(t, command.Run())
	})
}

// newerThanTheClient matches the operations that Camunda's 8.9 document does not have.
var newerThanTheClient = regexp.MustCompile(`^GET /v2/forms/|/wait-states|^POST /v2/jobs/batch-update$|^POST /v2/process-.*/(suspension|resumption)$`)

// hasCamundasReply reports whether an operation answers with a body that Camunda's document describes.
func hasCamundasReply(pattern string, operation any) bool {
	_, hasBody := operation.(map[string]any)["responses"].(map[string]any)["200"]
	return hasBody && strings.Contains(pattern, " /v2/") && !newerThanTheClient.MatchString(pattern)
}
