package variables

import (
	"bytes"
	"slices"
	"strconv"
)

// maxPadding is how many zeros the canonical form of a number may have in place of an exponent.
const maxPadding = 20

// Canonical returns the one spelling that all equal JSON values share, whichever encoder wrote them. Strings have
// the fewest escapes, numbers have no needless zeros or exponent, and the members of objects are sorted by name.
// Of two members with one name the later wins. The value must be compact, and the result may alias it.
func Canonical(value []byte) []byte {
	if IsPlainString(value) {
		return value
	}
	canonical, _ := appendCanonical(make([]byte, 0, len(value)), value, 0, 1)
	return canonical
}

// IsPlainString reports whether a value is a string without escapes, which is canonical as it is.
func IsPlainString(value []byte) bool {
	return len(value) > 0 && value[0] == '"' && bytes.IndexByte(value, '\\') < 0
}

// appendCanonical appends the value at doc[at], and returns the offset just past it.
func appendCanonical(dst, doc []byte, at, depth int) (_ []byte, end int) {
	if at >= len(doc) || depth > MaxDepth+1 {
		return dst, len(doc)
	}
	switch doc[at] {
	case '"':
		text, end := textAt(doc, at)
		return AppendString(dst, text), end
	case '[':
		return appendCanonicalList(dst, doc, at, depth)
	case '{':
		return appendCanonicalObject(dst, doc, at, depth)
	}
	end = valueEnd(doc, at)
	if c := doc[at]; c == '-' || '0' <= c && c <= '9' {
		return appendCanonicalNumber(dst, doc[at:end]), end
	}
	return append(dst, doc[at:end]...), end
}

// textAt decodes the string that opens at doc[at], and returns the offset just past it.
func textAt(doc []byte, at int) (text []byte, end int) {
	end = StringEnd(doc, at)
	return unescape(doc[at+1 : max(at+1, end-1)]), end
}

func appendCanonicalList(dst, doc []byte, at, depth int) (_ []byte, end int) {
	dst = append(dst, '[')
	for end = at; hasItem(doc, end, ']'); {
		if end > at {
			dst = append(dst, ',')
		}
		dst, end = appendCanonical(dst, doc, end+1, depth+1)
	}
	return append(dst, ']'), max(end+1, at+2)
}

// A spelledMember says where the canonical text of an object's member is.
type spelledMember struct {
	name     []byte
	from, to int
}

// appendCanonicalObject spells the members after dst in the order in which they come, and then moves them into place.
func appendCanonicalObject(dst, doc []byte, at, depth int) (_ []byte, end int) {
	start := len(dst)
	members := make([]spelledMember, 0, 8)
	for end = at; hasItem(doc, end, '}') && doc[end+1] == '"'; {
		m := spelledMember{from: len(dst)}
		m.name, end = textAt(doc, end+1)
		dst, end = appendCanonical(append(AppendString(dst, m.name), ':'), doc, end+1, depth+1)
		m.to = len(dst)
		members = append(members, m)
	}
	slices.SortFunc(members, func(a, b spelledMember) int {
		if byName := bytes.Compare(a.name, b.name); byName != 0 {
			return byName
		}
		return b.from - a.from
	})
	members = slices.CompactFunc(members, func(a, b spelledMember) bool { return bytes.Equal(a.name, b.name) })
	sorted := len(dst)
	dst = append(dst, '{')
	for n, m := range members {
		if n > 0 {
			dst = append(dst, ',')
		}
		dst = append(dst, dst[m.from:m.to]...)
	}
	return append(append(dst[:start], dst[sorted:]...), '}'), max(end+1, at+2)
}

// appendCanonicalNumber keeps every digit. A number whose exponent does not fit in 32 bits keeps its spelling too.
func appendCanonicalNumber(dst, number []byte) []byte {
	if !slices.ContainsFunc(number, func(c byte) bool { return c < '0' || c > '9' }) && len(number) <= maxPadding {
		return append(dst, number...)
	}
	mantissa, negative := bytes.CutPrefix(number, []byte("-"))
	exponent := int64(0)
	if e := bytes.IndexAny(mantissa, "eE"); e >= 0 {
		written, err := strconv.ParseInt(string(mantissa[e+1:]), 10, 32)
		if err != nil {
			return append(dst, number...)
		}
		exponent = written
		mantissa = mantissa[:e]
	}
	whole, fraction, _ := bytes.Cut(mantissa, []byte("."))
	padded := bytes.TrimLeft(append(append(make([]byte, 0, 32), whole...), fraction...), "0")
	digits := bytes.TrimRight(padded, "0")
	if len(digits) == 0 {
		return append(dst, '0')
	}
	if negative {
		dst = append(dst, '-')
	}
	return appendDecimal(dst, digits, exponent+int64(len(padded)-len(digits)-len(fraction)))
}

// appendDecimal appends digits times ten to the power of exponent.
func appendDecimal(dst, digits []byte, exponent int64) []byte {
	const zeros = "00000000000000000000"
	switch point := int64(len(digits)) + exponent; {
	case exponent > maxPadding || point < -maxPadding:
		return strconv.AppendInt(append(append(dst, digits...), 'e'), exponent, 10)
	case exponent >= 0:
		return append(append(dst, digits...), zeros[:exponent]...)
	case point > 0:
		return append(append(append(dst, digits[:point]...), '.'), digits[point:]...)
	default:
		return append(append(append(dst, "0."...), zeros[:-point]...), digits...)
	}
}
