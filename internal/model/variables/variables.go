// Package variables works on a JSON object as bytes, without decoding it.
//
// Normalize checks what a client sent, once, in the gateway. Everything else takes a normalized
// document, in which nil stands for the empty object. Given other bytes, those functions return
// meaningless results, but they neither panic nor hang.
package variables

import (
	"bytes"
	"iter"
)

// All yields each variable's unescaped name and raw value, in document order.
// Both alias doc, except for a name that has escapes.
func All(doc []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(name, value []byte) bool) {
		for at := 1; ; {
			name, value, next := memberAt(doc, at)
			if value == nil || !yield(name, value) {
				return
			}
			at = next
		}
	}
}

// Get returns the raw value of a variable, or nil.
func Get(doc []byte, name string) []byte {
	for n, value := range All(doc) {
		if string(n) == name {
			return value
		}
	}
	return nil
}

// Take returns a copy of doc without a variable, and that variable's raw value.
// If there is no such variable it returns doc itself and nil.
func Take(doc []byte, name string) (rest, value []byte) {
	// A name can hide from the search only behind an escape.
	if !bytes.Contains(doc, []byte(name)) && bytes.IndexByte(doc, '\\') < 0 {
		return doc, nil
	}
	value = Get(doc, name)
	if value == nil {
		return doc, nil
	}
	return without(doc, name), value
}

// Append adds a variable to doc, overwriting its closing brace, so the caller
// must own doc. The name must be new to it.
func Append(doc, name, value []byte) []byte {
	if len(doc) == 0 {
		doc = append(doc, '{')
	} else {
		doc[len(doc)-1] = ','
	}
	doc = append(AppendString(doc, name), ':')
	return append(append(doc, value...), '}')
}

// Size returns the bytes that Append adds for a variable, which is never more
// than the variable took in the document that it came from.
func Size(name, value []byte) int {
	var scratch [64]byte
	return len(AppendString(scratch[:0], name)) + len(value) + len(":,")
}

// SetPath returns a copy of the raw value old with value at path, creating
// objects on the way. Whatever is in the way and is not an object is replaced.
func SetPath(old []byte, path []string, value []byte) []byte {
	if len(path) == 0 {
		return value
	}
	if len(old) == 0 || old[0] != '{' {
		old = nil
	}
	inner := SetPath(Get(old, path[0]), path[1:], value)
	return Append(without(old, path[0]), []byte(path[0]), inner)
}

// CutItem splits the first item off what stands between the brackets of a list.
func CutItem(items []byte) (item, rest []byte) {
	end := valueEnd(items, 0)
	return items[:end:end], items[min(end+1, len(items)):]
}

func without(doc []byte, name string) (rest []byte) {
	for n, value := range All(doc) {
		if string(n) == name {
			continue
		}
		if rest == nil {
			rest = make([]byte, 0, len(doc))
		}
		rest = Append(rest, n, value)
	}
	return rest
}

// memberAt reads the member that starts at doc[at]. The value is nil if none does.
func memberAt(doc []byte, at int) (name, value []byte, next int) {
	if at >= len(doc) || doc[at] != '"' {
		return nil, nil, 0
	}
	colon := StringEnd(doc, at)
	if colon+1 >= len(doc) {
		return nil, nil, 0
	}
	end := valueEnd(doc, colon+1)
	return unescape(doc[at+1 : colon-1]), doc[colon+1 : end : end], end + 1
}

// An Index is a document's raw values by name, as the scope of an expression.
type Index map[string][]byte

// IndexOf indexes doc, which the values alias.
func IndexOf(doc []byte) Index {
	index := Index{}
	for name, value := range All(doc) {
		index[string(name)] = value
	}
	return index
}

// Variable returns the raw value of a variable, if there is one.
func (x Index) Variable(name string) ([]byte, bool) {
	value, ok := x[name]
	return value, ok
}
