package variables

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
)

func nested(depth int) string {
	return `{"a":` + strings.Repeat("[", depth-1) + strings.Repeat("]", depth-1) + "}"
}

var accepted = map[string]string{
	"":                                    "",
	" null ":                              "",
	"{ }":                                 "",
	`{"a":-1.5e+3,"b":[true,false,null]}`: `{"a":-1.5e+3,"b":[true,false,null]}`,
	"{ \"a b\" :\n[ 1 , {} ] }":           `{"a b":[1,{}]}`,
	`{"a":1,"b":"\\","\u0061":"<\">"}`:    `{"b":"\\","a":"<\">"}`,
	`{"\ud83d\ude00":1,"😀":2,"\ud800":3}`: "{\"😀\":2,\"\ufffd\":3}",
	nested(MaxDepth):                      nested(MaxDepth),
}

var refused = map[string]string{
	"[]":                 "must be a JSON object",
	"{\"a\":\"\xff\"}":   "UTF-8",
	`{"a":01}`:           "at byte 6",
	`{"a":1,}`:           "at byte 7",
	`{"a":1}{}`:          "at byte 7",
	`{"a":"\x"}`:         "at byte 6",
	`{"a":"`:             "at byte 6",
	nested(MaxDepth + 1): "flatten",
}

func TestNormalize(t *testing.T) {
	for raw, want := range accepted {
		got, err := Normalize([]byte(raw))
		require.NoError(t, err, raw)
		require.Equal(t, want, string(got))
		require.Equal(t, want == "", got == nil)
	}
	for raw, want := range refused {
		_, err := Normalize([]byte(raw))
		require.ErrorContains(t, err, want, raw)
	}
}

func TestUsualDocumentNeedsNoAllocation(t *testing.T) {
	raw := []byte(`{"port":"Rotterdam","items":[{"kg":1.5}],"hold":"PT2S"}`)
	require.Zero(t, testing.AllocsPerRun(10, func() {
		doc, _ := Normalize(raw)
		Take(doc, "millraceRequestId")
		Get(doc, "hold")
		Fingerprint(doc)
	}))
}

func TestPlainTextEndsAtTheSameByteWhereverThatLies(t *testing.T) {
	for at := range 20 {
		for b := range 256 {
			text := []byte(strings.Repeat("é ~", 5))
			want := 20
			text[at] = byte(b)
			if b < ' ' || b == '"' || b == '\\' {
				want = at
			}
			require.Equal(t, want, plainEnd(text, 0), "byte %#x at %d", b, at)
		}
	}
}

func TestTake(t *testing.T) {
	for _, c := range []struct{ doc, rest, value string }{
		{`{"id":"x"}`, ``, `"x"`},
		{`{"a":1,"\u0069d":[2],"b":3}`, `{"a":1,"b":3}`, `[2]`},
		{`{"a":{"id":1}}`, `{"a":{"id":1}}`, ``},
	} {
		doc := []byte(c.doc)
		rest, value := Take(doc, "id")
		require.Equal(t, []string{c.doc, c.rest, c.value}, []string{string(doc), string(rest), string(value)})
	}
}

func TestSetPath(t *testing.T) {
	for old, want := range map[string]string{
		``:                          `{"a":{"b":1}}`,
		`[7]`:                       `{"a":{"b":1}}`,
		`{"a":"text"}`:              `{"a":{"b":1}}`,
		`{"a":{"b":0,"c":2},"d":3}`: `{"d":3,"a":{"c":2,"b":1}}`,
	} {
		require.Equal(t, want, string(SetPath([]byte(old), []string{"a", "b"}, []byte("1"))))
	}
}

func TestFingerprintTellsMeaningsApart(t *testing.T) {
	seen := map[uint64]string{}
	for _, doc := range []string{
		``, `{"a":1}`, `{"a":"1"}`, `{"a":[]}`, `{"a":{}}`, `{"a":[[]]}`, `{"a":[1,2]}`, `{"a":[2,1]}`,
		`{"a":1,"b":2}`, `{"a":2,"b":1}`, `{"a":"b"}`, `{"b":"a"}`, `{"a":{"b":1}}`, `{"a":{},"b":1}`, `{"a":[[],1]}`,
	} {
		require.NotContains(t, seen, Fingerprint([]byte(doc)), doc)
		seen[Fingerprint([]byte(doc))] = doc
	}
}

func TestFingerprintNeverChanges(t *testing.T) {
	require.Equal(t, uint64(0xa06caf3f24448e3), Fingerprint([]byte(`{"a":[1,"x",{"b":null,"c":{}}],"d":true}`)))
}

// FuzzNormalize holds the package against encoding/json.
func FuzzNormalize(f *testing.F) {
	for _, seeds := range []map[string]string{accepted, refused} {
		for raw := range seeds {
			f.Add([]byte(raw))
		}
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		Take(raw, "a")
		Fingerprint(raw)
		if compact, valid := Compact(raw); valid {
			var want bytes.Buffer
			require.NoError(t, json.Compact(&want, raw))
			require.Equal(t, want.String(), string(compact))
		}
		doc, err := Normalize(raw)
		if err != nil {
			object := bytes.HasPrefix(bytes.TrimLeft(raw, " \t\r\n"), []byte("{"))
			require.False(t, object && json.Valid(raw) && utf8.Valid(raw) && !strings.Contains(err.Error(), "flatten"))
			return
		}
		if doc == nil {
			return
		}
		want := decode(t, raw)
		got := map[string]any{}
		for name, value := range All(doc) {
			require.NotContains(t, got, string(name))
			got[string(name)] = decode(t, value)
		}
		require.Equal(t, want, got)

		// Marshal sorts members and escapes in its own way.
		sorted, err := json.Marshal(want)
		require.NoError(t, err)
		if bytes.Count(sorted, []byte(`":`)) == bytes.Count(doc, []byte(`":`)) && !bytes.Contains(doc, []byte(`\"`)) {
			require.Equal(t, Fingerprint(doc), Fingerprint(sorted))
		}
	})
}

func decode(t *testing.T, raw []byte) (value any) {
	require.True(t, json.Valid(raw))
	decoder := json.NewDecoder(bytes.NewReader(raw))
	decoder.UseNumber()
	require.NoError(t, decoder.Decode(&value))
	return value
}
