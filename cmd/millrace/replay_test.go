package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/sandbox"
	"github.com/millrace-io/millrace/internal/tools/replay"
)

func folderWithModel(t *testing.T, sketch string) string {
	folder := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(folder, "p.bpmn"), bpmntest.Sketch("p", sketch), 0o600))
	return folder
}

func TestReplayGatesARelease(t *testing.T) {
	box, err := sandbox.Start(t.Context(), sandbox.Config{Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer box.Close()
	server := httptest.NewServer(rest.New(gateway.Checked(box)))
	defer server.Close()
	const sketch = "choice: exclusiveGateway\n%s -> choice\nchoice -> heavy-end if =kg > %d\nchoice -> end by default"
	same := folderWithModel(t, fmt.Sprintf(sketch, "start", 8))
	lower := folderWithModel(t, fmt.Sprintf(sketch, "start", 7))
	longer := folderWithModel(t, fmt.Sprintf(sketch, "weigh: serviceTask; job weigh\nstart -> weigh", 8))
	misnamed := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(misnamed, "p.bpmn"), bpmntest.Sketch("q", "start -> end"), 0o600))
	_, err = runRemote(t, server.URL, "deploy "+filepath.Join(same, "p.bpmn"))
	require.NoError(t, err)
	for kg := range 10 {
		_, err = runRemote(t, server.URL, fmt.Sprintf(`start p --business-id KP-%d --variables {"kg":%[1]d}`, kg))
		require.NoError(t, err)
	}
	run := func(args ...string) (string, error) {
		var out bytes.Buffer
		cmd := replayCommand()
		cmd.SilenceUsage = true
		cmd.SilenceErrors = true
		cmd.SetOut(&out)
		cmd.SetArgs(append([]string{"--address", server.URL, "--candidate"}, args...))
		err := cmd.ExecuteContext(t.Context())
		return out.String(), err
	}

	for _, passes := range [][]string{
		{same, "--since", "7d"}, {lower, "--max-different", "10%"}, {lower, "--business-id", "KP-1"}, {longer, "--stub", "weigh={}"}, {longer, "--max-undecided", "100%"},
	} {
		_, err := run(passes...)
		require.NoError(t, err, passes)
	}
	for want, fails := range map[string][]string{
		"1 of 10 instances differ":         {lower, "--max-different", "9.9%"},
		"10 of 10 instances are undecided": {longer},
		"no instance was replayed":         {same, "--since", "1ns"},
		"no instance ran any":              {misnamed},
		"with its sign":                    {same, "--sample", "0.1"},
		"give a positive duration":         {same, "--since", "-1d"},
		"matches no element":               {longer, "--stub", "wiegh={}"},
		"must be a JSON object or null":    {longer, "--stub", "weigh=3"},
		"has no .bpmn or .dmn file":        {t.TempDir()},
		"is not a folder":                  {filepath.Join(t.TempDir(), "absent")},
	} {
		_, err := run(fails...)
		require.ErrorContains(t, err, want)
	}

	out, _ := run(lower)
	require.Regexp(t, `9 the same, 1 different, 0 undecided\n.*\nDIFFERENT +1 +p +heavy-end +only the candidate reaches it +KP-8\n`, out)
	out, _ = run(lower, "--json")
	var report replay.Report
	require.NoError(t, json.Unmarshal([]byte(out), &report))
	require.Equal(t, "KP-8", report.Groups[0].Examples[0].BusinessID)
}
