package variables

import (
	"bytes"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// The characters that JSON can escape with one letter, and those letters.
const (
	escapedChars  = "\"\\/\b\f\n\r\t"
	escapeLetters = `"\/bfnrt`
)

// AppendString appends text, which must be valid UTF-8, as a JSON string with
// the fewest escapes.
func AppendString(dst, text []byte) []byte {
	const hex = "0123456789abcdef"
	dst = append(dst, '"')
	for {
		plain := plainEnd(text, 0)
		dst = append(dst, text[:plain]...)
		if plain == len(text) {
			return append(dst, '"')
		}
		c := text[plain]
		text = text[plain+1:]
		if i := strings.IndexByte(escapedChars, c); i >= 0 {
			dst = append(dst, '\\', escapeLetters[i])
		} else {
			dst = append(dst, '\\', 'u', '0', '0', hex[c>>4], hex[c&0xf])
		}
	}
}

// unescape decodes what stands between a string's quotes.
func unescape(text []byte) []byte {
	if bytes.IndexByte(text, '\\') < 0 {
		return text
	}
	plain := make([]byte, 0, len(text))
	for len(text) > 0 {
		r, n := escapeAt(text)
		if n == 0 {
			plain = append(plain, text[0])
			text = text[1:]
			continue
		}
		text = text[n:]
		if utf16.IsSurrogate(r) {
			low, n := escapeAt(text)
			r = utf16.DecodeRune(r, low)
			if r != utf8.RuneError {
				text = text[n:]
			}
		}
		plain = utf8.AppendRune(plain, r)
	}
	return plain
}

// escapeAt decodes the escape that text starts with. Its length is zero if
// there is no valid one.
func escapeAt(text []byte) (r rune, length int) {
	if len(text) < 2 || text[0] != '\\' {
		return 0, 0
	}
	if i := strings.IndexByte(escapeLetters, text[1]); i >= 0 {
		return rune(escapedChars[i]), 2
	}
	if text[1] != 'u' || len(text) < 6 {
		return 0, 0
	}
	for _, c := range text[2:6] {
		switch lower := c | 0x20; {
		case '0' <= c && c <= '9':
			r = r<<4 | rune(c-'0')
		case 'a' <= lower && lower <= 'f':
			r = r<<4 | rune(lower-'a'+10)
		default:
			return 0, 0
		}
	}
	return r, 6
}

// HasLoneSurrogate reports whether JSON escapes half of a character. Decoders turn every such escape into U+FFFD.
func HasLoneSurrogate(text []byte) bool {
	for {
		at := bytes.IndexByte(text, '\\')
		if at < 0 {
			return false
		}
		r, n := escapeAt(text[at:])
		text = text[at+max(n, 1):]
		if utf16.IsSurrogate(r) {
			low, n := escapeAt(text)
			if utf16.DecodeRune(r, low) == utf8.RuneError {
				return true
			}
			text = text[n:]
		}
	}
}
