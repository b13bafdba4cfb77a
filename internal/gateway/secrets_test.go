package gateway

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestTheErrorOfASecretHasNoPathOfTheNode(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(dir, "folder"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "acme"), nil, 0o600))
	for name, tenant := range map[string]string{
		"folder": api.DefaultTenant, "missing": api.DefaultTenant, strings.Repeat("x", 300): api.DefaultTenant, "belowAFile": "acme",
	} {
		_, err := SecretsIn(dir)(tenant, name)
		require.ErrorContains(t, err, name)
		require.NotContains(t, err.Error(), dir)
	}
}
