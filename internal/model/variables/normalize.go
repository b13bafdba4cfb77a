package variables

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
)

// MaxDepth is how deeply objects and lists may nest, the document included.
const MaxDepth = 100

// Normalize checks untrusted input and returns it as a compact JSON object with
// unique names; of two variables with one name the later wins. No input, null
// and {} all give nil. Input that needs no change is returned as it is.
func Normalize(raw []byte) ([]byte, error) {
	raw = bytes.Trim(raw, " \t\r\n")
	if len(raw) == 0 || string(raw) == "null" {
		return nil, nil
	}
	if raw[0] != '{' {
		return nil, errors.New(`variables must be a JSON object, such as {"port": "Rotterdam"}`)
	}
	if !utf8.Valid(raw) {
		return nil, errors.New("variables must be encoded as UTF-8")
	}
	c := checker{text: raw}
	if !c.value(1) || c.at < len(raw) {
		if c.tooDeep {
			return nil, fmt.Errorf("variables nest more than %d levels deep at byte %d: flatten them", MaxDepth, c.at)
		}
		return nil, fmt.Errorf("variables are not valid JSON at byte %d", c.at)
	}
	raw = c.compact()
	if len(raw) == len("{}") {
		return nil, nil
	}
	if mayRepeatNames(raw) {
		return keepLast(raw), nil
	}
	return raw, nil
}

// Compact returns any JSON value without white space, and raw itself if that has none. It reports false unless
// raw is valid JSON in UTF-8 that nests no deeper than MaxDepth.
func Compact(raw []byte) (compact []byte, valid bool) {
	c := checker{text: raw}
	valid = utf8.Valid(raw) && c.value(1)
	c.space()
	if !valid || c.at < len(raw) {
		return nil, false
	}
	return c.compact(), true
}

// compact returns a text that has been found valid, without its white space.
func (c *checker) compact() []byte {
	if !c.spaced {
		return c.text
	}
	compact := make([]byte, 0, len(c.text))
	for at := 0; at < len(c.text); at++ {
		if char := c.text[at]; char == '"' {
			end := StringEnd(c.text, at)
			compact = append(compact, c.text[at:end]...)
			at = end - 1
		} else if char > ' ' {
			compact = append(compact, char)
		}
	}
	return compact
}

// mayRepeatNames compares hashes, so that the usual document needs no map.
func mayRepeatNames(doc []byte) bool {
	hashes := make([]uint64, 0, 32)
	for name := range All(doc) {
		hashes = append(hashes, xxhash.Sum64(name))
	}
	slices.Sort(hashes)
	return len(slices.Compact(hashes)) < len(hashes)
}

func keepLast(doc []byte) (unique []byte) {
	left := map[string]int{}
	for name := range All(doc) {
		left[string(name)]++
	}
	for name, value := range All(doc) {
		left[string(name)]--
		if left[string(name)] == 0 {
			unique = Append(unique, name, value)
		}
	}
	return unique
}

// A checker validates JSON. Each method consumes what it is named for and
// reports whether that was there; if not, at is where the text went wrong.
type checker struct {
	text    []byte
	at      int
	spaced  bool
	tooDeep bool
}

func (c *checker) value(depth int) bool {
	c.space()
	switch c.peek() {
	case '"':
		return c.string()
	case '{':
		return c.container(depth, '}')
	case '[':
		return c.container(depth, ']')
	case 't':
		return c.word("true")
	case 'f':
		return c.word("false")
	case 'n':
		return c.word("null")
	}
	return c.number()
}

func (c *checker) container(depth int, closer byte) bool {
	if depth > MaxDepth {
		c.tooDeep = true
		return false
	}
	c.at++
	if c.punctuation(closer) {
		return true
	}
	for {
		c.space()
		if closer == '}' && !(c.string() && c.punctuation(':')) {
			return false
		}
		if !c.value(depth + 1) {
			return false
		}
		if !c.punctuation(',') {
			return c.char(closer)
		}
	}
}

func (c *checker) string() bool {
	if !c.char('"') {
		return false
	}
	for {
		rest := c.text[c.at:]
		plain := plainLength(rest)
		c.at += plain
		if c.char('"') {
			return true
		}
		_, length := escapeAt(rest[plain:])
		if length == 0 {
			return false
		}
		c.at += length
	}
}

// plainLength returns how many bytes come before the first quote, backslash or control character.
func plainLength(text []byte) (n int) {
	for ; n+8 <= len(text); n += 8 {
		// A subtraction sets the top bit of an ASCII byte that is below what it takes away.
		word := binary.LittleEndian.Uint64(text[n:])
		if ((word-' '*ones)|((word^'"'*ones)-ones)|((word^'\\'*ones)-ones))&^word&tops != 0 {
			break
		}
	}
	for n < len(text) && text[n] >= ' ' && text[n] != '"' && text[n] != '\\' {
		n++
	}
	return n
}

func (c *checker) number() bool {
	c.char('-')
	if !c.char('0') && !c.digits() {
		return false
	}
	if c.char('.') && !c.digits() {
		return false
	}
	if !c.char('e') && !c.char('E') {
		return true
	}
	if !c.char('+') {
		c.char('-')
	}
	return c.digits()
}

func (c *checker) digits() bool {
	from := c.at
	for '0' <= c.peek() && c.peek() <= '9' {
		c.at++
	}
	return c.at > from
}

func (c *checker) word(word string) bool {
	if !bytes.HasPrefix(c.text[c.at:], []byte(word)) {
		return false
	}
	c.at += len(word)
	return true
}

func (c *checker) punctuation(b byte) bool {
	c.space()
	return c.char(b)
}

func (c *checker) space() {
	for b := c.peek(); b == ' ' || b == '\n' || b == '\t' || b == '\r'; b = c.peek() {
		c.spaced = true
		c.at++
	}
}

func (c *checker) char(b byte) bool {
	if c.peek() != b {
		return false
	}
	c.at++
	return true
}

func (c *checker) peek() byte {
	if c.at < len(c.text) {
		return c.text[c.at]
	}
	return 0
}
