package feel

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// fromJSON converts one JSON document. A number outside the range of Number becomes null.
func fromJSON(raw []byte) (v Value, err error) {
	defer catchAbort(&err)
	m := unmetered()
	v, ok := m.decodeJSON(raw)
	if !ok {
		return nil, fmt.Errorf("%.64q is not valid JSON", raw)
	}
	return v, nil
}

func TestJSONIsWrittenBackCompactAndInOrder(t *testing.T) {
	for input, want := range map[string]string{
		` { "b" : [ 1 , true , null ] , "a" : { } } `: `{"b":[1,true,null],"a":{}}`,
		`{"a":1,"b":2,"a":3}`:                         `{"a":3,"b":2}`,
		`[1.50,-0,1e3,2E-2,9007199254740993]`:         `[1.5,0,1000,0.02,9007199254740993]`,
		`"\u00e9\/\n\u0001\ud83d\ude00\ud83d"`:        `"é/\n\u0001😀�"`,
	} {
		v, err := fromJSON([]byte(input))
		require.NoError(t, err)
		got, err := AppendJSON([]byte("x="), v)
		require.NoError(t, err)
		assert.Equal(t, "x="+want, string(got))
	}
}

func TestAppendJSONRefusesWhatJSONLacks(t *testing.T) {
	for _, v := range []Value{Range{}, List{true, Function{}}} {
		got, err := AppendJSON([]byte("x="), v)
		assert.ErrorContains(t, err, "cannot be stored as JSON")
		assert.Equal(t, "x=", string(got))
	}
}

func TestInt64TakesOnlyWholeNumbersThatFit(t *testing.T) {
	for input, want := range map[string]Value{
		"-7": int64(-7), "3.00": int64(3), "1e3": int64(1000), "-9223372036854775808": int64(-1 << 63),
		"0.5": nil, "9223372036854775808": nil, "1e6000": nil,
	} {
		v, err := fromJSON([]byte(input))
		require.NoError(t, err)
		assert.Equal(t, want, orNull(v.(Number).Int64()), input)
	}
}
