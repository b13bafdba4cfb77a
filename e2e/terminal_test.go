package e2e

import (
	"bufio"
	"io"
	"regexp"
	"testing"

	"github.com/creack/pty"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

func TestTheDemoStaysUpAtATerminal(t *testing.T) {
	t.Parallel()
	demo := demoCommand(t)
	terminal, err := pty.Start(demo)
	require.NoError(t, err)
	defer terminal.Close()

	var shown string
	ready := regexp.MustCompile(`console .* http://(.*)/\. Ctrl-C`)
	for lines := bufio.NewScanner(terminal); !ready.MatchString(shown); shown += lines.Text() + "\n" {
		require.True(t, lines.Scan(), "the demo ended:\n%s", shown)
	}
	require.Contains(t, shown, "accounted for")
	d := endpoint{t: t, address: ready.FindStringSubmatch(shown)[1]}
	require.Contains(t, d.must(get("/")).body, "console/app.js")
	await(t, "there is an incident to look at", func() bool {
		return read[rest.Counts](d, "/api/v1/counts").Definitions[0].WithIncident > 0
	})

	const ctrlC = "\x03"
	_, err = terminal.WriteString(ctrlC)
	require.NoError(t, err)
	last, _ := io.ReadAll(terminal) // A terminal ends with an error.
	require.NoError(t, demo.Wait(), "%s", last)
}
