package millracetest

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLongNumbersAreComparedByEveryDigit(t *testing.T) {
	require.NotEqual(t, decode([]byte(`{"a":[340434161094015903]}`)), decode([]byte(`{"a":[340434161094015902]}`)))
	require.Equal(t, decode([]byte(`[100, 0.5]`)), decode([]byte(`[1.0e2, 0.50]`)))
}
