// Package pattern matches the regular expressions of java.util.regex, as of Java 21, with Go's regexp.
//
// A pattern gives Java's result or an error. The exception is that text consists of code points, so no match begins or ends
// inside a surrogate pair. All work is charged to a Meter before it is done, so that a caller can stop it at a point which
// depends on the pattern and the text alone.
//
// The parser reads Java's syntax into a tree, in which every class, escape and flag has become a set of code points or
// an assertion. A program writes that tree in Go's syntax, and program.go says how it tests the assertions that Go lacks.
package pattern

import (
	"fmt"
	"strings"
	"unicode/utf8"
)

// A Meter is told of work in steps of about 100 ns. It stops the work by a panic.
type Meter func(steps int)

// A Pattern is a parsed regular expression. It keeps what it compiles, and must not be shared.
type Pattern struct {
	main  *program
	meter Meter
	// groups has one for each capturing group, in the order of their numbers from 1.
	groups []*node
	names  map[string]int
	// unsure says why Go may find a match of another length than Java, if it may.
	unsure string
}

// An Error says why a pattern or a replacement cannot be used.
type Error struct{ reason string }

func (e *Error) Error() string { return e.reason }

// fail unwinds to the exported function.
func fail(format string, args ...any) { panic(&Error{fmt.Sprintf(format, args...)}) }

func catch(err *error) {
	switch r := recover().(type) {
	case nil:
	case *Error:
		*err = r
	default:
		panic(r)
	}
}

// Parse reads a pattern. The flags are letters as in (?imsx).
func Parse(source, flags string, meter Meter) (_ *Pattern, err error) {
	defer catch(&err)
	meter(50 + 8*len(source))
	p := &Pattern{meter: meter, names: map[string]int{}}
	p.main = newProgram(parse(p, source, flags), searching)
	return p, nil
}

// Matches reports whether the pattern occurs in a text.
func (p *Pattern) Matches(s string) (_ bool, err error) {
	defer catch(&err)
	return p.main.find(&text{s: s, meter: p.meter}, 0) != nil, nil
}

// FindAll returns the byte offsets of each match, and then those of its groups. An empty match may follow another match at once.
func (p *Pattern) FindAll(s string) (matches [][]int, err error) {
	defer catch(&err)
	if p.unsure != "" {
		fail("%s", p.unsure)
	}
	t := &text{s: s, meter: p.meter}
	for from := 0; from <= len(s); {
		match := p.main.find(t, from)
		if match == nil {
			break
		}
		matches = append(matches, match)
		from = match[1]
		if match[0] == from {
			_, width := utf8.DecodeRuneInString(s[from:])
			from += max(width, 1)
		}
	}
	return matches, nil
}

// A Replacement is the parsed text that takes the place of a match.
type Replacement []part

// A part is a text, or else a group.
type part struct {
	text  string
	group int
}

// Replacement reads a template, in which $1 and ${name} are groups, and a backslash quotes the next character.
func (p *Pattern) Replacement(template string) (r Replacement, err error) {
	defer catch(&err)
	p.meter(len(template))
	for at := 0; at < len(template); {
		switch end := at + 1; {
		case template[at] == '$':
			group, length := p.reference(template[end:])
			if group > 0 && p.groups[group-1].unsure != "" {
				fail("the replacement uses group %d, %s", group, p.groups[group-1].unsure)
			}
			r = append(r, part{group: group})
			at = end + length
		case template[at] == '\\' && end == len(template):
			fail(`the replacement ends in a backslash: write \\ for one`)
		default:
			if template[at] == '\\' {
				at = end
				end = end + 1
			}
			for end < len(template) && template[end] != '$' && template[end] != '\\' {
				end++
			}
			r = append(r, part{text: template[at:end]})
			at = end
		}
	}
	return r, nil
}

// reference reads what follows a dollar sign. A number has as many digits as still name a group.
func (p *Pattern) reference(s string) (group, length int) {
	if s != "" && s[0] == '{' {
		end := max(strings.IndexByte(s, '}'), 1)
		group = p.names[s[1:end]]
		if group == 0 {
			fail("the replacement names a group %.40q, which the pattern lacks", s[1:end])
		}
		return group, end + 1
	}
	for length < len(s) && isDigit(rune(s[length])) && group*10+int(s[length]-'0') <= len(p.groups) {
		group = group*10 + int(s[length]-'0')
		length++
	}
	if length == 0 {
		fail(`the replacement has a $ that names no group of the pattern: write \$ for a dollar sign`)
	}
	return group, length
}

// Append adds the pieces that take the place of one match in s.
func (r Replacement) Append(pieces []string, s string, match []int) []string {
	for _, p := range r {
		if p.text != "" {
			pieces = append(pieces, p.text)
		} else if start := match[2*p.group]; start >= 0 {
			pieces = append(pieces, s[start:match[2*p.group+1]])
		}
	}
	return pieces
}
