package main

import (
	"context"
	"net/http/httptest"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// failingBackups is an engine whose backups begin, and then fail.
type failingBackups struct{}

func (failingBackups) Submit(_ context.Context, req *api.Request, done func(*api.Response)) {
	response := gatewaytest.Sample(req)
	if req.GetGetBackup() != nil {
		response.GetBackup().Failure = "shard 2 was not written"
	}
	done(response)
}

// After a loss, a backup that reads as failed may be whole, and hold the only copy of the lost writes.
func TestAFailedBackupIsToBeVerifiedBeforeItIsDeleted(t *testing.T) {
	server := httptest.NewServer(rest.New(failingBackups{}))
	defer server.Close()
	cmd := remoteWriteCommand(&cobra.Command{SilenceUsage: true, SilenceErrors: true}, takeBackup)
	cmd.SetArgs([]string{"--address", server.URL})
	err := cmd.ExecuteContext(t.Context())
	require.ErrorContains(t, err, "shard 2 was not written")
	require.ErrorContains(t, err, "Delete the folder c1-5 unless `millrace backup verify` finds it whole")
}

func TestAnEmptyRestoreFlagFoundsNoBlankCluster(t *testing.T) {
	require.ErrorContains(t, execute(t.Context(), []string{"node", "--restore", ""}), "--restore is empty")
	cmd, _, err := root.Find([]string{"node"})
	require.NoError(t, err)
	cmd.Flags().Lookup("restore").Changed = false // Other tests share the command.
}
