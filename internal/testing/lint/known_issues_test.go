package lint

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	expectedFailure = regexp.MustCompile(`knownissue\.(?:Expect|Limit)\(t, "([^"]+)"`)
	listedIssue     = regexp.MustCompile(`(?m)^\| \[([a-z0-9-]+)\]\(journal/`)
)

func TestTheReadmeListsExactlyTheIssuesThatHaveAnExpectedFailure(t *testing.T) {
	readme, err := os.ReadFile("../../../README.md")
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(readme), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	listed := map[string]bool{}
	for _, match := range listedIssue.FindAllStringSubmatch(section, -1) {
		listed[match[1]] = true
	}
	tested := map[string]bool{}
	eachSource(t, func(_ string, source []byte) {
		for _, match := range expectedFailure.FindAllSubmatch(source, -1) {
			tested[string(match[1])] = true
		}
	})
	require.Equal(t, tested, listed)
}
