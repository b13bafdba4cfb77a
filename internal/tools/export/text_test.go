package export

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyNULAndLoneSurrogatesAreReplaced(t *testing.T) {
	for given, want := range map[string]string{
		`{"a\u0000":"\uD800"}`:   `{"a\ufffd":"\ufffd"}`,
		`"\udc00\ud800"`:         `"\ufffd\ufffd"`,
		`"\ud800\ud83d\ude00"`:   `"\ufffd\ud83d\ude00"`,
		`"\\u0000 \\\u0000"`:     `"\\u0000 \\\ufffd"`,
		`["\u00fc\ud7ff",1e999]`: `["\u00fc\ud7ff",1e999]`,
	} {
		require.Equal(t, want, string(queryable([]byte(given))))
	}
}
