package feel

import (
	"encoding/base64"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/language"
)

var stringFunctions = []definition{
	{"substring(string, start position, length?)", substring},
	{"string length(string)", takes1(func(_ *machine, s string) Value { return integer(utf8.RuneCountInString(s)) })},
	{"upper case(string)", takes1(rewrite(func(s string) string { return cases.Upper(language.Und).String(s) }))},
	{"lower case(string)", takes1(rewrite(func(s string) string { return cases.Lower(language.Und).String(s) }))},
	{"trim(string)", takes1(func(_ *machine, s string) Value { return strings.TrimSpace(s) })},
	{"is blank(string)", takes1(func(_ *machine, s string) Value { return strings.TrimSpace(s) == "" })},
	{"substring before(string, match)", takes2(substringBefore)},
	{"substring after(string, match)", takes2(substringAfter)},
	{"contains(string, match)", takes2(containsText)},
	{"starts with(string, match)", takes2(func(_ *machine, s, prefix string) Value { return strings.HasPrefix(s, prefix) })},
	{"ends with(string, match)", takes2(func(_ *machine, s, suffix string) Value { return strings.HasSuffix(s, suffix) })},
	{"string join(list, delimiter?, prefix?, suffix?)", stringJoin},
	{"to base64(value)", takes1(rewrite(func(s string) string { return base64.StdEncoding.EncodeToString([]byte(s)) }))},
	{"from base64(value)", takes1(fromBase64)},
}

// rewrite is for conversions that grow text by a small factor at most, so that it is safe to
// charge afterwards.
func rewrite(convert func(string) string) func(*machine, string) Value {
	return func(m *machine, s string) Value {
		m.spend(3 * len(s) / bytesPerStep)
		s = convert(s)
		m.reserve(len(s))
		return s
	}
}

func fromBase64(m *machine, s string) Value {
	m.reserve(len(s))
	decoded, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(s, "="))
	return orNull(strings.ToValidUTF8(string(decoded), "\uFFFD"), err == nil)
}

// span reads the start position and optional length of substring and sublist.
func span(arguments []Value, size int) (from, to int, ok bool) {
	position, positionOK := arguments[1].(Number)
	length, lengthOK := optional(arguments, 2, integer(size))
	from, fromOK := indexAt(position, size)
	count, countOK := length.truncated()
	return from, from + min(count, size-from), positionOK && lengthOK && fromOK && countOK && count >= 0
}

func substring(_ *machine, arguments []Value) Value {
	s, isString := arguments[0].(string)
	from, to, ok := span(arguments, utf8.RuneCountInString(s))
	if !isString || !ok {
		return nil
	}
	s = s[byteOffset(s, from):]
	return s[:byteOffset(s, to-from)]
}

func byteOffset(s string, characters int) int {
	for offset := range s {
		if characters == 0 {
			return offset
		}
		characters--
	}
	return len(s)
}

// cut charges for a long match, which the search may compare again and again.
func (m *machine) cut(s, match string) (before, after string, found bool) {
	m.spend(int(min(int64(len(s)/256)*int64(len(match)/256), maxSteps)))
	return strings.Cut(s, match)
}

func substringBefore(m *machine, s, match string) Value {
	before, _, found := m.cut(s, match)
	return choose(found, before, "")
}

func substringAfter(m *machine, s, match string) Value {
	_, after, _ := m.cut(s, match)
	return after
}

func containsText(m *machine, s, match string) Value {
	_, _, found := m.cut(s, match)
	return found
}

func stringJoin(m *machine, arguments []Value) Value {
	list, ok := arguments[0].(List)
	delimiter, delimiterOK := optional(arguments, 1, "")
	prefix, prefixOK := optional(arguments, 2, "")
	suffix, suffixOK := optional(arguments, 3, "")
	m.spend(len(list))
	parts, partsOK := allOf[string](m, slices.DeleteFunc(slices.Clone(list), func(v Value) bool { return v == nil }))
	if !ok || !delimiterOK || !prefixOK || !suffixOK || !partsOK {
		return nil
	}
	return m.join([]string{prefix, m.join(parts, delimiter), suffix}, "")
}

func (m *machine) join(parts []string, delimiter string) string {
	for _, part := range parts {
		m.reserve(len(part) + len(delimiter))
	}
	return strings.Join(parts, delimiter)
}
