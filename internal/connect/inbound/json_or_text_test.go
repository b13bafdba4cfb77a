package inbound

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJSONMayBeginWithAByteOrderMark(t *testing.T) {
	value, isJSON := JSONOrText([]byte("\uFEFF{\"port\": \"Oslo\"}\r\n"), false)
	require.True(t, isJSON)
	require.Equal(t, `{"port":"Oslo"}`, string(value))
}
