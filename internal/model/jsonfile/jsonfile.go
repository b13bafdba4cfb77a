// Package jsonfile reads JSON that a person has saved or typed. It guesses nothing:
// text that is not JSON gets an error with its position and its likely cause.
package jsonfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	encodings "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// A Mistake is where a text stops being JSON. Lines and columns count from 1, and columns count characters.
type Mistake struct {
	Line, Column int
	Cause        string
}

func (m *Mistake) Error() string {
	return fmt.Sprintf("line %d, column %d: %s", m.Line, m.Column, m.Cause)
}

// Decode drops a file's byte order mark, and converts the rest to UTF-8 if the mark says UTF-16.
func Decode(content []byte) []byte {
	text, _, _ := transform.Bytes(encodings.BOMOverride(transform.Nop), content) // These decoders do not fail.
	return text
}

// Read returns a file's one JSON value, decoded.
func Read(content []byte) ([]byte, *Mistake) {
	text := Decode(content)
	for at := 0; at < len(text); {
		r, size := utf8.DecodeRune(text[at:])
		if r == utf8.RuneError && size == 1 || r == 0 {
			return nil, mistakeAt(text, at, "the text is not in UTF-8: save it with that encoding")
		}
		at += size
	}
	// With a space after the text, an error at its last byte differs from an early end.
	syntax, isBroken := errors.AsType[*json.SyntaxError](json.Unmarshal(append(text, ' '), new(json.RawMessage)))
	if !isBroken {
		return text, nil
	}
	at := min(int(syntax.Offset)-1, len(text))
	return nil, mistakeAt(text, at, cause(text[:at], text[at:], syntax.Error()))
}

func mistakeAt(text []byte, at int, cause string) *Mistake {
	line := text[bytes.LastIndexByte(text[:at], '\n')+1 : at]
	return &Mistake{1 + bytes.Count(text[:at], []byte("\n")), 1 + utf8.RuneCount(line), cause}
}

// cause explains a complaint of the JSON scanner, given the text on both sides of where it stopped.
func cause(before, rest []byte, complaint string) string {
	before = bytes.TrimSpace(before)
	next, _ := utf8.DecodeRune(rest)
	last, _ := utf8.DecodeLastRune(bytes.TrimSuffix(before, []byte(",")))
	isOneOf := func(characters string) bool { return strings.ContainsRune(characters, next) }
	says := func(words string) bool { return strings.Contains(complaint, words) }
	switch {
	case len(before)+len(rest) == 0:
		return `there is nothing to read: write an object, such as {"port": "Oslo"}`
	case len(rest) == 0:
		return "the text ends too early: close each quote, bracket and brace"
	case says("escape"):
		return `a backslash begins an escape: write it twice, as in "C:\\data"`
	case says("in string literal"):
		return `a text has a line break, a tab or another control character: close its quote, or write \n or \t`
	case isOneOf("}]") && bytes.HasSuffix(before, []byte(",")):
		return fmt.Sprintf("there is a trailing comma before %q: remove it", next)
	case isOneOf("/#"):
		return "JSON has no comments: remove this one"
	case isOneOf("'`‘’“”„«»"):
		return fmt.Sprintf(`%c is the wrong kind of quote: put names and texts in straight double quotes (")`, next)
	case next > unicode.MaxASCII && (unicode.IsSpace(next) || !unicode.IsGraphic(next)):
		return fmt.Sprintf("there is an invisible character, %U: remove it, or type a plain space", next)
	case len(before) == 0:
		return `it must begin with a brace: write an object, such as {"port": "Oslo"}`
	case says("after top-level value"):
		return "more follows the first value: give one object"
	case says("numeric literal") || unicode.IsDigit(next) && unicode.IsDigit(last):
		return "a number has no leading zeros or separators, and a point before its decimals: write it as in 1250.5, or put it in double quotes"
	case says("beginning of object key"):
		return "a name must be in double quotes: if you typed them, your shell has removed them"
	case says("in literal") || says("beginning of value") && unicode.IsLetter(next):
		return "a text must be in double quotes, and true, false and null in lower case"
	case says("after object key:value pair") || says("after array element"):
		return fmt.Sprintf("%q cannot follow a value: check for a missing comma, quote or bracket", next)
	case says("after object key"):
		return "a colon must follow a name"
	}
	return fmt.Sprintf("%q cannot begin a value", next)
}
