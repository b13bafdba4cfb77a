package spelling

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNearest(t *testing.T) {
	names := []string{"name", "correlationKey", "variables", "type", "tags"}
	for typed, want := range map[string]string{
		"variable": "variables", "correlation_key": "correlationKey", "NAME": "name", "nane": "name", "varaibles": "variables",
		"ttl": "", "": "", "payload": "", strings.Repeat("name", 100): "",
	} {
		require.Equal(t, want, Nearest(typed, slices.Values(names)), typed)
	}
}
