package auth

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The keys are fetched each minute, so one such answer would otherwise end every open call.
func TestAnAnswerWithoutAListOfKeysWithdrawsNone(t *testing.T) {
	_, err := parseKeys([]byte(`{"error":"down for maintenance"}`))
	require.Error(t, err)

	none, err := parseKeys([]byte(`{"keys":[]}`))
	require.NoError(t, err)
	require.Empty(t, none.keys)
}
