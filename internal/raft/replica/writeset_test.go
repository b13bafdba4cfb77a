package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAWriteSetIsDecodedUnlessItIsCutShort(t *testing.T) {
	sent := writeSet{group: 1, after: 2, index: 3, term: 4, took: 5, contents: []byte("\x05deltarows")}
	payload := sent.encode(nil)
	var received writeSet
	require.True(t, received.decode(payload))
	require.Equal(t, sent, received)
	indexDelta, rows := received.parts()
	require.Equal(t, []string{"delta", "rows"}, []string{string(indexDelta), string(rows)})

	for length := range len(payload) - len("rows") {
		require.False(t, new(writeSet).decode(payload[:length]), length)
	}
}
