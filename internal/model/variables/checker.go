package variables

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

// A checker validates JSON. Each function takes the offset of what it is named for, and returns the offset just past
// that. If the text is wrong there, it returns the complement of the offset at which it went wrong, which is negative.
// The offsets stay in registers that way.
type checker struct {
	text    []byte
	at      int
	spaced  bool
	tooDeep bool
}

// value consumes one, and reports whether it was there. If not, at is where the text went wrong.
func (c *checker) value(depth int) bool {
	end := c.valueAt(c.at, depth)
	c.at = max(end, ^end)
	return end >= 0
}

func (c *checker) space() { c.at = c.spaceAt(c.at) }

func peek(text []byte, at int) byte {
	if uint(at) < uint(len(text)) {
		return text[at]
	}
	return 0
}

func (c *checker) spaceAt(at int) int {
	const spaces = 1<<' ' | 1<<'\n' | 1<<'\t' | 1<<'\r'
	for at < len(c.text) && c.text[at] <= ' ' && uint64(spaces)>>c.text[at]&1 != 0 {
		c.spaced = true
		at++
	}
	return at
}

func (c *checker) valueAt(at, depth int) int {
	at = c.spaceAt(at)
	switch peek(c.text, at) {
	case '"':
		return stringAt(c.text, at)
	case '{':
		return c.containerAt(at, depth, '}')
	case '[':
		return c.containerAt(at, depth, ']')
	case 't':
		return wordAt(c.text, at, "true")
	case 'f':
		return wordAt(c.text, at, "false")
	case 'n':
		return wordAt(c.text, at, "null")
	}
	return numberAt(c.text, at)
}

func (c *checker) containerAt(at, depth int, closer byte) int {
	if depth > MaxDepth {
		c.tooDeep = true
		return ^at
	}
	text := c.text
	at = c.spaceAt(at + 1)
	if peek(text, at) == closer {
		return at + 1
	}
	for {
		if closer == '}' {
			if peek(text, at) != '"' {
				return ^at
			}
			at = stringAt(text, at)
			if at < 0 {
				return at
			}
			at = c.spaceAt(at)
			if peek(text, at) != ':' {
				return ^at
			}
			at++
		}
		at = c.valueAt(at, depth+1)
		if at < 0 {
			return at
		}
		at = c.spaceAt(at)
		switch peek(text, at) {
		case ',':
			at = c.spaceAt(at + 1)
		case closer:
			return at + 1
		default:
			return ^at
		}
	}
}

func stringAt(text []byte, at int) int {
	for at++; ; {
		at = plainEnd(text, at)
		if peek(text, at) == '"' {
			return at + 1
		}
		_, length := escapeAt(text[at:])
		if length == 0 {
			return ^at
		}
		at += length
	}
}

// plainEnd returns the offset of the first quote, backslash or control character from some offset on, or the text's length.
func plainEnd(text []byte, at int) int {
	for ; at+8 <= len(text); at += 8 {
		// A subtraction sets the top bit of an ASCII byte that is below what it takes away. Its borrow reaches only later bytes.
		word := binary.LittleEndian.Uint64(text[at : at+8])
		if stops := ((word - ' '*ones) | ((word ^ '"'*ones) - ones) | ((word ^ '\\'*ones) - ones)) &^ word & tops; stops != 0 {
			return at + bits.TrailingZeros64(stops)/8
		}
	}
	for at < len(text) && text[at] >= ' ' && text[at] != '"' && text[at] != '\\' {
		at++
	}
	return at
}

func numberAt(text []byte, at int) int {
	if peek(text, at) == '-' {
		at++
	}
	if peek(text, at) == '0' {
		at++
	} else {
		at = digitsAt(text, at)
	}
	if peek(text, at) == '.' {
		at = digitsAt(text, at+1)
	}
	if peek(text, at)|0x20 != 'e' {
		return at
	}
	if sign := peek(text, at+1); sign == '+' || sign == '-' {
		at++
	}
	return digitsAt(text, at+1)
}

func digitsAt(text []byte, at int) int {
	from := at
	for peek(text, at)-'0' <= 9 {
		at++
	}
	if at == from {
		return ^at
	}
	return at
}

func wordAt(text []byte, at int, word string) int {
	if !bytes.HasPrefix(text[at:], []byte(word)) {
		return ^at
	}
	return at + len(word)
}
