package jsonfile

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
)

func TestAFileWithAByteOrderMarkReadsLikeACleanOne(t *testing.T) {
	const clean = "{\"port\": \"Tromsø 🚢\"}\r\n"
	for _, e := range []encoding.Encoding{
		unicode.UTF8, unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), unicode.UTF16(unicode.BigEndian, unicode.UseBOM),
	} {
		saved, err := e.NewEncoder().Bytes([]byte(clean))
		require.NoError(t, err)
		text, mistake := Read(saved)
		require.Nil(t, mistake)
		require.Equal(t, clean, string(text))
	}
}

func TestAMistakeHasItsPositionAndItsCause(t *testing.T) {
	for text, want := range map[string]string{
		`{"ø": 1,}`:                    "line 1, column 9: there is a trailing comma before '}'",
		"{\r\n \"a\": [1,\r\n ]}":      "line 3, column 2: there is a trailing comma before ']'",
		"{\n  // why\n}":               "line 2, column 3: JSON has no comments",
		`{'a': 1}`:                     "column 2: ' is the wrong kind of quote",
		`{"a": “b”}`:                   "column 7: “ is the wrong kind of quote",
		`{port: Oslo}`:                 "column 2: a name must be in double quotes",
		`{"a": True}`:                  "column 7: a text must be in double quotes, and true",
		`{"a": north}`:                 "a text must be in double quotes",
		"{\"a\":\u00a01}":              "column 6: there is an invisible character, U+00A0",
		`{"a": 1,250.50}`:              "column 9: a number has no",
		`{"a": 007}`:                   "column 8: a number has no",
		`{"a": "C:\data"}`:             "column 11: a backslash",
		"{\"a\": \"b\nc\"}":            "line 1, column 9: a text has a line break",
		`{"a": 1 "b": 2}`:              "column 9: '\"' cannot follow a value",
		`{"a" = 1}`:                    "column 6: a colon",
		"{}\n{}":                       "line 2, column 1: more follows",
		`{"a": 1`:                      "column 8: the text ends too early",
		"":                             "line 1, column 1: there is nothing",
		"{\n\"a\": \"Troms\xf8\"}":     "line 2, column 12: the text is not in UTF-8",
		"\ufeff{\"a\": \"Troms\xf8\"}": "the text is not in UTF-8",
		"{\x00}\x00":                   "column 2: the text is not in UTF-8",
	} {
		_, mistake := Read([]byte(text))
		require.NotNil(t, mistake, text)
		require.ErrorContains(t, mistake, want, text)
	}
}
