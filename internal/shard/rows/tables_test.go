package rows

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Two kinds of row under one byte would have two types of value, and a reader of one would halt on the other.
func TestNoTwoKindsOfRowShareTheirByte(t *testing.T) {
	source, err := os.ReadFile("tables.go")
	require.NoError(t, err)
	names := map[string]string{}
	for _, match := range regexp.MustCompile(`(?m)^\t((?:Table|Aux)\w+) += ([^/\n]+)`).FindAllStringSubmatch(string(source), -1) {
		value := strings.TrimSpace(match[2])
		require.NotContains(t, names, value, "%s has the byte of %s", match[1], names[value])
		names[value] = match[1]
	}
	require.Contains(t, names, "'c'")
	require.Contains(t, names, "store.Ordered | 3")
}
