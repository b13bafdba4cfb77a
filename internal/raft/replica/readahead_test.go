package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAHintToReadAheadIsTakenWholeOrNotAtAll(t *testing.T) {
	hint := []byte("\x07\x02ab\x03cde")
	group, keys := decodeReadAhead(hint)
	require.EqualValues(t, 7, group)
	require.Equal(t, [][]byte{[]byte("ab"), []byte("cde")}, keys)
	for _, malformed := range [][]byte{nil, hint[:len(hint)-1], []byte("\x07\x00")} {
		_, keys = decodeReadAhead(malformed)
		require.Empty(t, keys)
	}
}
