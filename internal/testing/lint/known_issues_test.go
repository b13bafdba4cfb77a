package lint

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	expectedFailure = regexp.MustCompile(`(?:knownissue\.(?:Expect|Limit)\(t, |\{openBug: )"([^"]+)"`)
	listedIssue     = regexp.MustCompile(`(?m)^- .* \(\[([a-z0-9-]+)\]\(journal/[^)]*\)\)$`)
)

func TestTheReadmeListsExactlyTheIssuesThatHaveAnExpectedFailure(t *testing.T) {
	listed := map[string]bool{}
	readme, err := os.ReadFile("../../../README.md")
	require.NoError(t, err)
	for _, match := range listedIssue.FindAllStringSubmatch(string(readme), -1) {
		require.False(t, listed[match[1]], "%s is listed twice", match[1])
		listed[match[1]] = true
	}
	tested := map[string]bool{}
	eachSource(t, func(_ string, source []byte) {
		for _, match := range expectedFailure.FindAllSubmatch(source, -1) {
			tested[string(match[1])] = true
		}
	})
	require.Equal(t, tested, listed, "each known issue has one line: - What happens. ([name](journal/bugs/ENTRY.md))")
}
