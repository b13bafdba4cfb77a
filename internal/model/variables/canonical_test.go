package variables

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var spellings = map[string][]string{
	`"Tromsø"`:               {`"Troms\u00f8"`, `"\u0054roms\u00F8"`},
	`"a/😀\n\"\\"`:            {`"a\/\ud83d\ude00\u000a\u0022\u005c"`},
	`10`:                     {`10.0`, `1e1`, `1E+1`, `0.10e2`, `1000e-2`},
	`0`:                      {`-0`, `0.0`, `-0.0e7`},
	`-12.5`:                  {`-12.50`, `-125e-1`},
	`0.001`:                  {`1e-3`, `0.00100`},
	`1234567890123456789`:    {`1.234567890123456789e18`},
	`100000000000000000000`:  {`1e20`},
	`1e21`:                   {`1000000000000000000000`, `1e+21`},
	`15e-41`:                 {`1.5E-40`},
	`1e99999999999`:          nil,
	`[]`:                     nil,
	`[true,null,{},[1,"&"]]`: {`[true,null,{},[1.0,"\u0026"]]`},
	`{"a":{"x":1,"y":[]},"b":"}"}`: {
		`{"b":"}","\u0061":{"y":[],"x":1e0}}`, `{"a":0,"b":"}","a":{"x":1,"y":[]}}`,
	},
}

func TestEqualValuesHaveOneCanonicalSpelling(t *testing.T) {
	for canonical, others := range spellings {
		for _, spelling := range append(others, canonical) {
			require.Equal(t, canonical, string(Canonical([]byte(spelling))), spelling)
		}
	}
}

func FuzzCanonicalKeepsTheValue(f *testing.F) {
	for _, others := range spellings {
		for _, spelling := range others {
			f.Add([]byte(spelling))
		}
	}
	f.Add([]byte(strings.Repeat(`{"a":[`, 200)))
	f.Fuzz(func(t *testing.T, value []byte) {
		Canonical(value) // Any bytes must be harmless.
		doc, err := Normalize(append(append([]byte(`{"v":`), value...), '}'))
		var before, after any
		if err != nil || json.Unmarshal(doc, &before) != nil {
			return
		}
		canonical := Canonical(doc)
		require.NoError(t, json.Unmarshal(canonical, &after))
		require.Equal(t, before, after)
		require.True(t, bytes.Equal(canonical, Canonical(canonical)))
	})
}
