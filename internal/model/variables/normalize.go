package variables

import (
	"bytes"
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
