package pattern

import (
	"strconv"
	"strings"
	"unicode"
	"unicode/utf16"
)

// class reads what follows an opening bracket.
func (p *parser) class() set {
	p.descend()
	negated := p.ahead(0) == '^'
	if negated {
		p.at++
	}
	members := p.union(true)
	for p.take() != ']' {
		p.at++ // That was &&.
		members = p.joined(members.complement(), p.union(false).complement()).complement()
	}
	p.depth--
	if negated {
		return members.complement()
	}
	return members
}

// union reads the members of a class up to && or the closing bracket, which is a member if it comes first.
func (p *parser) union(isFirst bool) set {
	var members []set
	onlyClasses := !isFirst && p.peek() == '['
	for {
		switch c := p.peek(); {
		case c == end:
			fail(`a class is not closed: write \[ for the character`)
		case c == '&' && p.ahead(1) == '&', c == ']' && (len(members) > 0 || !isFirst):
			if len(members) == 0 {
				fail("&& needs characters on both sides")
			}
			return p.joined(members...)
		case c == '&' && (!isFirst || p.has(comments)):
			fail(`a single & is not supported after && or with the flag x: write \&`)
		case c == '[':
			p.at++
			members = append(members, p.class())
		case onlyClasses:
			fail("characters are not supported after && and a class: move them into that class")
		default:
			members = append(members, p.member())
		}
	}
}

// member reads a character, a range, or an escape that stands for a class.
func (p *parser) member() set {
	first := p.take()
	if first == '\\' {
		if p.ahead(0) == 'v' && p.ahead(1) == '-' {
			fail(`\v cannot begin a range: write \x0B`)
		} else if class, isClass := p.escapedClass(); isClass {
			return class
		}
		first = p.escapedCharacter()
	}
	if p.peek() != '-' || p.ahead(1) == '[' || p.ahead(1) == ']' {
		return p.literal(first)
	}
	p.at++
	p.peek()
	last := p.take()
	if last == '\\' {
		last = p.escapedCharacter()
	}
	if last < first {
		fail(`a range in a class runs backwards: write \- for a hyphen`)
	}
	return p.between(first, last)
}

// escapedClass reads what follows a backslash, if that stands for a class.
func (p *parser) escapedClass() (class set, isClass bool) {
	c := p.ahead(0)
	if !strings.ContainsRune("dDhHpPsSvVwW", c) {
		return nil, false
	}
	p.at++
	if c|0x20 != 'p' {
		class = p.shorthand(c | 0x20)
	} else if p.ahead(0) == '{' {
		class = p.property(p.braced())
	} else {
		class = p.property(string(p.take()))
	}
	p.meter(len(class))
	if unicode.IsUpper(c) {
		return class.complement(), true
	}
	return class, true
}

func (p *parser) braced() string {
	from := p.at + 1
	for p.take() != '}' {
		if p.ahead(0) == end {
			fail("a { after an escape is not closed")
		}
	}
	return string(p.source[from : p.at-1])
}

var controls = map[rune]rune{'a': '\a', 'e': 0x1b, 'f': '\f', 'n': '\n', 'r': '\r', 't': '\t'}

// escapedCharacter reads what follows a backslash.
func (p *parser) escapedCharacter() rune {
	c := p.take()
	switch {
	case c == end:
		fail(`the pattern ends in a backslash: write \\ for one`)
	case controls[c] != 0:
		return controls[c]
	case c == '0':
		return p.octal()
	case c == 'c' && '?' <= p.ahead(0) && p.ahead(0) <= 'z' && p.ahead(0) != '\\':
		return p.take() ^ 0x40
	case c == 'x' && p.ahead(0) == '{':
		c = hexadecimal(p.braced())
	case c == 'x':
		c = p.digits(2)
	case c == 'u':
		c = p.digits(4)
		if utf16.IsSurrogate(c) && p.ahead(0) == '\\' && p.ahead(1) == 'u' {
			p.at += 2
			if pair := utf16.DecodeRune(c, p.digits(4)); pair != unicode.ReplacementChar {
				return pair
			}
		}
	case isLetter(c) || isDigit(c):
		fail(`the escape \%c is unknown, or not supported here`, c)
	}
	if utf16.IsSurrogate(c) {
		fail(`half of a surrogate pair is not supported: write the whole character, as in \x{1F600}`)
	}
	return c
}

func (p *parser) octal() (c rune) {
	from := p.at
	for p.at-from < 3 && c < 0o40 && '0' <= p.peek() && p.peek() <= '7' {
		c = c*8 + p.take() - '0'
	}
	if p.at == from || !isDigit(p.source[p.at-1]) {
		fail(`\0 must be followed by octal digits, and those by no space`)
	}
	return c
}

func (p *parser) digits(n int) rune {
	if p.ahead(n-1) == end {
		fail("an escape has too few hexadecimal digits")
	}
	p.at += n
	return hexadecimal(string(p.source[p.at-n : p.at]))
}

func hexadecimal(digits string) rune {
	n, err := strconv.ParseUint(digits, 16, 32)
	if err != nil || n > unicode.MaxRune {
		fail("%.20q is not the hexadecimal number of a character", digits)
	}
	return rune(n)
}
