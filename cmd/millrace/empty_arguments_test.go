package main

import (
	"io"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// requestsOf runs a command line, and returns what reached the engine.
func requestsOf(t *testing.T, args ...string) ([]*api.Request, error) {
	engine, server := serveScript(t)
	cmd := &cobra.Command{SilenceUsage: true, SilenceErrors: true, PersistentPreRunE: root.PersistentPreRunE}
	cmd.AddCommand(batchCommand(), instancesCommand(), moveTimerCommand(), startCommand(), suspendCommand())
	cmd.SetOut(io.Discard)
	cmd.SetArgs(append(args, "--address", server.URL))
	err := cmd.ExecuteContext(t.Context())
	return engine.Seen(), err
}

func cancelShipments(more ...string) []string {
	return append([]string{"batch", "create", "cancel", "--yes", "--state", "active", "--process", "shipment"}, more...)
}

func TestAnEmptyArgumentIsRefused(t *testing.T) {
	for _, args := range [][]string{
		cancelShipments("--business-id", ""),
		cancelShipments("--process", ""),
		cancelShipments("--element", ""),
		cancelShipments("--state", ""),
		cancelShipments("--error", ""),
		cancelShipments("--request-id", ""),
		cancelShipments("--process-version", "0"),
		cancelShipments("--ended-ago", "-1h"),
		{"instances", "--business-id", ""},
		{"suspend", "--process", "shipment", "--process-version", "0"},
		{"start", "shipment", "--business-id", ""},
		{"move-timer", "5", "hold", ""},
	} {
		seen, err := requestsOf(t, args...)
		require.Error(t, err, "%q", args)
		require.Empty(t, seen, "%q", args)
	}

	t.Setenv("MILLRACE_TOKEN", "")
	_, err := requestsOf(t, cancelShipments()...)
	require.NoError(t, err, "empty credentials stand for none")
	t.Setenv("MILLRACE_BUSINESS_ID", "")
	_, err = requestsOf(t, cancelShipments()...)
	require.ErrorContains(t, err, "--business-id is empty")
}

func TestAnEmptyFolderNameIsNoBackup(t *testing.T) {
	require.ErrorContains(t, verifyBackup(new(cobra.Command), []string{""}), "argument 1 is empty")
}

func TestAFilterFlagCountsAlsoWithItsZeroValue(t *testing.T) {
	for flag, field := range map[string]string{"--incident=false": api.FieldHasIncident, "--ended-ago=0s": api.FieldEndDate} {
		seen, err := requestsOf(t, "batch", "create", "erase", "--yes", flag)
		require.NoError(t, err)
		conditions := seen[0].GetCreateBatch().Conditions
		require.Len(t, conditions, 1, flag)
		require.Equal(t, field, conditions[0].Field)
	}
}

func TestABatchOperationSaysWhichAgeItsDateStandsFor(t *testing.T) {
	seen, err := requestsOf(t, "batch", "create", "erase", "--yes", "--ended-ago", "24h")
	require.NoError(t, err)
	require.Equal(t, (24 * time.Hour).Milliseconds(), seen[0].GetCreateBatch().GetEndedAgo())
}
