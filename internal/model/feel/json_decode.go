package feel

import (
	"bytes"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

func (m *machine) decodeJSON(raw []byte) (Value, bool) {
	m.reserve(len(raw))
	d := jsonDecoder{m: m, rest: raw}
	v, ok := d.value()
	d.skipSpace()
	if !ok || len(d.rest) > 0 {
		return nil, false
	}
	return v, true
}

type jsonDecoder struct {
	m    *machine
	rest []byte
}

func (d *jsonDecoder) skipSpace() {
	for len(d.rest) > 0 && (d.rest[0] == ' ' || d.rest[0] == '\n' || d.rest[0] == '\t' || d.rest[0] == '\r') {
		d.rest = d.rest[1:]
	}
}

func (d *jsonDecoder) accept(mark byte) bool {
	d.skipSpace()
	if len(d.rest) == 0 || d.rest[0] != mark {
		return false
	}
	d.rest = d.rest[1:]
	return true
}

func (d *jsonDecoder) word(rest string) (ok bool) {
	d.rest, ok = bytes.CutPrefix(d.rest, []byte(rest))
	return ok
}

func (d *jsonDecoder) value() (Value, bool) {
	d.m.spend(1)
	switch {
	case d.accept('"'):
		return d.string()
	case d.accept('{'):
		return d.object()
	case d.accept('['):
		return d.array()
	case d.accept('t'):
		return true, d.word("rue")
	case d.accept('f'):
		return false, d.word("alse")
	case d.accept('n'):
		return nil, d.word("ull")
	}
	return d.number()
}

func (d *jsonDecoder) number() (Value, bool) {
	unsigned := bytes.TrimPrefix(d.rest, []byte("-"))
	whole := skipDigits(unsigned, 0)
	if whole == 0 || whole > 1 && unsigned[0] == '0' {
		return nil, false
	}
	end := len(d.rest) - len(unsigned) + numeralLength(unsigned)
	numeral := string(d.rest[:end])
	d.rest = d.rest[end:]
	return orNull(parseNumber(numeral)), true
}

func (d *jsonDecoder) array() (Value, bool) {
	list := List{}
	ok := d.members(']', func() bool {
		v, ok := d.value()
		list = append(list, v)
		return ok
	})
	return list, ok
}

func (d *jsonDecoder) object() (Value, bool) {
	c := &Context{}
	return c, d.members('}', func() bool {
		if !d.accept('"') {
			return false
		}
		name, ok := d.string()
		if !ok || !d.accept(':') {
			return false
		}
		v, ok := d.value()
		d.m.put(c, name, v)
		return ok
	})
}

func (d *jsonDecoder) members(closing byte, member func() bool) bool {
	if d.accept(closing) {
		return true
	}
	d.m.descend()
	defer d.m.ascend()
	for member() {
		if !d.accept(',') {
			return d.accept(closing)
		}
	}
	return false
}

// string starts after the opening quote.
func (d *jsonDecoder) string() (string, bool) {
	plain := true
	for i := 0; i < len(d.rest); i++ {
		switch c := d.rest[i]; {
		case c == '"':
			s := string(d.rest[:i])
			d.rest = d.rest[i+1:]
			if plain {
				return s, true
			}
			return unescape(strings.ToValidUTF8(s, "\uFFFD"), `"\/`)
		case c < ' ':
			return "", false
		case c == '\\':
			plain = false
			i++
		case c >= utf8.RuneSelf:
			plain = false
		}
	}
	return "", false
}

// unescape resolves the escapes that JSON and FEEL share, and those of the characters in
// literal, which stand for themselves. It keeps any other as it is, and reports that it did.
func unescape(s, literal string) (_ string, allKnown bool) {
	var b strings.Builder
	allKnown = true
	for {
		before, after, _ := strings.Cut(s, `\`)
		b.WriteString(before)
		if after == "" {
			return b.String(), allKnown
		}
		if r, rest, ok := cutUnicodeEscape(s[len(before):]); ok {
			b.WriteRune(r)
			s = rest
			continue
		}
		if i := strings.IndexByte("bfnrt", after[0]); i >= 0 {
			b.WriteByte("\b\f\n\r\t"[i])
		} else if strings.IndexByte(literal, after[0]) >= 0 {
			b.WriteByte(after[0])
		} else {
			b.WriteString(`\` + after[:1])
			allKnown = false
		}
		s = after[1:]
	}
}

func cutUnicodeEscape(s string) (r rune, rest string, ok bool) {
	r, rest, ok = cutCodeUnit(s)
	if low, after, paired := cutCodeUnit(rest); ok && paired {
		if both := utf16.DecodeRune(r, low); both != utf8.RuneError {
			return both, after, true
		}
	}
	return r, rest, ok
}

func cutCodeUnit(s string) (r rune, rest string, ok bool) {
	if len(s) < 6 || s[:2] != `\u` {
		return 0, s, false
	}
	unit, err := strconv.ParseUint(s[2:6], 16, 16)
	return rune(unit), s[6:], err == nil
}
