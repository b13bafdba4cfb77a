package auth

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestATokenGetsItsOwnLineInAFileThatLacksItsLastNewline(t *testing.T) {
	file := filepath.Join(t.TempDir(), "tokens")
	first, err := AddToken(file, "first", api.RoleAdmin, time.Time{})
	require.NoError(t, err)
	text, err := os.ReadFile(file)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(file, bytes.TrimSpace(text), 0o600))

	second, err := AddToken(file, "second", api.RoleRead, time.Time{})
	require.NoError(t, err)
	judge := newGuard(t, Config{Tokens: file})
	require.Equal(t, "admin", judge("Bearer "+first))
	require.Equal(t, "read", judge("Bearer "+second))
}
