package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVariablesWithATrailingCommaAreRefusedWithItsPosition(t *testing.T) {
	engine, server := serveScript(t)
	_, err := runRemote(t, server.Listener.Addr().String(), `start shipment --variables {"port":"Oslo",}`)
	require.ErrorContains(t, err, "line 1, column 16: there is a trailing comma")
	require.Empty(t, engine.Seen())
}

func TestVariablesMayComeFromAFileThatPowerShellWrote(t *testing.T) {
	engine, server := serveScript(t)
	file := filepath.Join(t.TempDir(), "variables.json")
	require.NoError(t, os.WriteFile(file, []byte("\xff\xfe{\x00\"\x00\xf8\x00\"\x00:\x001\x00}\x00\r\x00\n\x00"), 0o600))
	_, err := runRemote(t, server.Listener.Addr().String(), "start shipment --variables @"+file)
	require.NoError(t, err)
	require.Equal(t, `{"ø":1}`, string(engine.Seen()[0].GetStart().Variables))
}

func TestAFilterMeansWhatWasTyped(t *testing.T) {
	for _, c := range []struct {
		filter instanceFilter
		member string
		want   any
	}{
		{instanceFilter{errorPattern: `*C:\data \* \\*`}, "incidentErrorMessage", map[string]any{"$like": `*C:\\data \* \\*`}},
		{instanceFilter{variables: []string{"port = Oslo "}}, "variables", []any{map[string]any{"name": "port", "value": `"Oslo"`}}},
		{instanceFilter{variables: []string{`n="7"`}}, "variables", []any{map[string]any{"name": "n", "value": `"7"`}}},
		{instanceFilter{variables: []string{"n=7"}}, "variables", []any{map[string]any{"name": "n", "value": map[string]any{"$in": []string{"7", `"7"`}}}}},
	} {
		c.filter.given = func(string) bool { return false }
		members, err := c.filter.members()
		require.NoError(t, err)
		require.Equal(t, c.want, members[c.member])
	}
}
