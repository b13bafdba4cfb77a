package exchange

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// A node charges an unread reply by its length.
func TestAnEncodedMessageTakesLessThanTwiceItsLength(t *testing.T) {
	for _, length := range []int{100, 1 << 10, 4 << 10, 32 << 10, 1 << 20, 5 << 20} {
		encoded, err := Codec{}.Marshal(&api.Response{Detail: string(make([]byte, length))})
		require.NoError(t, err)
		require.Less(t, cap(encoded[0].ReadOnlyData()), 2*encoded.Len())
		encoded.Free()
	}
}
