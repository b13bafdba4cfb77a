package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/examples/models"
	"github.com/millrace-io/millrace/internal/gateway/rest"
)

func TestANodeFetchesADeployedFileThatItsDiskHasLost(t *testing.T) {
	t.Parallel()
	c := found(t, 3)
	deployed := answer[rest.Deployment](c.endpoint(0), deployment(string(models.Shipment))).Deployments[0].ProcessDefinition
	changes, err := filepath.Glob(filepath.Join(c.Nodes[0].DataDir, "catalog", "*"))
	require.NoError(t, err)
	damaged := 0
	for _, path := range changes {
		info, err := os.Stat(path)
		require.NoError(t, err)
		if info.Size() > int64(len(models.Shipment)) {
			require.NoError(t, os.Truncate(path, info.Size()/2))
			damaged++
		}
	}
	require.Equal(t, 1, damaged)

	read := get("/v2/process-definitions/%d/xml", deployed.ProcessDefinitionKey)
	require.Eventually(t, func() bool { return c.endpoint(0).send(read).body == string(models.Shipment) }, time.Minute, 50*time.Millisecond)
}
