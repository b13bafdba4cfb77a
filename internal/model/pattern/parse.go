package pattern

import (
	"slices"
	"strings"
	"unicode"
)

// maxNesting bounds groups and classes, and so the stack.
const maxNesting = 100

// end is what the parser reads past the source.
const end rune = -1

type flags uint8

// These are in the order of flagLetters.
const (
	ignoreCase flags = 1 << iota
	multiline
	dotAll
	comments
	unixLines
	unicodeCase
	unicodeClasses
)

const flagLetters = "imsxduU"

func flagOf(letter rune) flags {
	at := strings.IndexRune(flagLetters, letter)
	if at < 0 {
		return 0
	} else if letter == 'U' {
		return unicodeClasses | unicodeCase
	}
	return 1 << at
}

type parser struct {
	*Pattern
	source    []rune
	at, depth int
	flags     flags
}

func parse(into *Pattern, source, letters string) *node {
	p := &parser{Pattern: into, source: unquote([]rune(source))}
	for _, letter := range letters {
		p.flags |= flagOf(letter)
	}
	tree := p.alternatives()
	if p.peek() != end {
		fail(`a ) closes no group: write \) for the character`)
	}
	return tree
}

// unquote rewrites what is between \Q and \E as escapes.
func unquote(source []rune) (plain []rune) {
	quoted := false
	for i := 0; i < len(source); i++ {
		c := source[i]
		next := source[min(i+1, len(source)-1)]
		switch {
		case c == '\\' && (quoted && next == 'E' || !quoted && next == 'Q'):
			quoted = !quoted
			i++
		case quoted && isDigit(c):
			plain = append(plain, '\\', 'x', '3', c)
		case quoted && c <= unicode.MaxASCII && !isLetter(c), !quoted && c == '\\' && i+1 < len(source):
			if !quoted {
				i++
			}
			plain = append(plain, '\\', source[i])
		default:
			plain = append(plain, c)
		}
	}
	return plain
}

func isDigit(c rune) bool  { return '0' <= c && c <= '9' }
func isLetter(c rune) bool { return 'a' <= c|0x20 && c|0x20 <= 'z' }

func (p *parser) has(f flags) bool { return p.flags&f != 0 }

// ahead looks at the source as it is.
func (p *parser) ahead(by int) rune {
	if p.at+by >= len(p.source) {
		return end
	}
	return p.source[p.at+by]
}

func (p *parser) take() rune {
	c := p.ahead(0)
	p.at++
	return c
}

// peek first passes over white space and comments, if the flag x is on.
func (p *parser) peek() rune {
	for p.has(comments) && (asciiSpace.contains(p.ahead(0)) || p.ahead(0) == '#') {
		if p.take() == '#' {
			for p.ahead(0) != end && !p.lineEnds().contains(p.ahead(0)) {
				p.at++
			}
		}
	}
	return p.ahead(0)
}

func (p *parser) accept(c rune) bool {
	found := p.peek() == c
	if found {
		p.at++
	}
	return found
}

func (p *parser) lineEnds() set {
	if p.has(unixLines) {
		return newline
	}
	return lineEnds
}

func (p *parser) descend() {
	p.depth++
	if p.depth > maxNesting {
		fail("groups or classes nest more than %d deep", maxNesting)
	}
}

func (p *parser) alternatives() *node {
	parts := []*node{p.sequence()}
	for p.accept('|') {
		parts = append(parts, p.sequence())
	}
	return anyOf(parts...)
}

func (p *parser) sequence() *node {
	var parts []*node
	for c := p.peek(); c != end && c != '|' && c != ')'; c = p.peek() {
		before := len(p.groups)
		if atom := p.atom(); atom != nil {
			parts = append(parts, p.quantified(atom, p.groups[before:]))
		}
	}
	return sequenceOf(parts...)
}

// atom returns nil for a group that only sets flags.
func (p *parser) atom() *node {
	switch c := p.take(); {
	case c == '(':
		return p.group()
	case c == '[':
		return oneOf(p.class())
	case c == '\\':
		return p.escapedAtom()
	case c == '.' && p.has(dotAll):
		return oneOf(set{}.complement())
	case c == '.':
		return oneOf(p.lineEnds().complement())
	case c == '^' && p.has(multiline):
		return asserting(test{kind: lineStart, set: p.lineEnds()})
	case c == '^':
		return asserting(test{kind: textStart})
	case c == '$' && p.has(multiline):
		return asserting(test{kind: lineEnd, set: p.lineEnds()})
	case c == '$':
		return asserting(test{kind: lastLineEnd, set: p.lineEnds()})
	case strings.ContainsRune("*+?{", c):
		fail(`a %c has nothing to repeat: write \%[1]c for the character`, c)
		return nil
	default:
		return oneOf(p.literal(c))
	}
}

func (p *parser) escapedAtom() *node {
	switch c := p.take(); {
	case c == 'A':
		return asserting(test{kind: textStart})
	case c == 'z':
		return asserting(test{kind: textEnd})
	case c == 'Z':
		return asserting(test{kind: lastLineEnd, set: p.lineEnds()})
	case c == 'b' || c == 'B':
		return asserting(test{kind: wordBoundary, set: p.shorthand('w'), negated: c == 'B'})
	case c == 'R':
		n := anyOf(crlf, oneOf(verticalSpace))
		n.chooses = false
		n.hasLineBreak = true
		return n
	case c == 'k' || '1' <= c && c <= '9':
		fail(`back-references such as \%c are not supported: compare the parts in FEEL`, c)
	}
	p.at--
	if class, isClass := p.escapedClass(); isClass {
		return oneOf(class)
	}
	return oneOf(p.literal(p.escapedCharacter()))
}

var crlf = sequenceOf(oneOf(set{{'\r', '\r'}}), oneOf(newline))

// group reads what follows an opening parenthesis.
func (p *parser) group() (n *node) {
	outer := p.flags
	before := len(p.groups)
	p.descend()
	defer func() { p.depth-- }()
	switch special := p.accept('?'); {
	case !special:
		n = p.newGroup("").enclose(p.alternatives())
	case p.ahead(0) == '=' || p.ahead(0) == '!':
		n = p.lookAround(lookingAhead, before)
	case p.ahead(0) == '<' && (p.ahead(1) == '=' || p.ahead(1) == '!'):
		p.at++
		n = p.lookAround(lookingBehind, before)
	case p.ahead(0) == '<':
		n = p.newGroup(p.groupName()).enclose(p.alternatives())
	case p.ahead(0) == '>':
		fail("atomic groups are not supported: write (?: for (?>")
	default:
		p.setFlags()
		if p.accept(')') {
			return nil
		} else if !p.accept(':') {
			fail("a group begins with (? and no known flag or kind: write a named group as (?<name>...)")
		}
		n = p.alternatives()
		if n.kind == capture {
			n = sequenceOf(n, sequenceOf()) // To repeat this is not to repeat the capture itself.
		}
	}
	if !p.accept(')') {
		fail(`a group is not closed: write \( for the character`)
	}
	p.flags = outer
	return n
}

func (p *parser) setFlags() {
	for ; flagOf(p.peek()) != 0; p.at++ {
		p.flags |= flagOf(p.ahead(0))
	}
	if p.accept('-') {
		for ; flagOf(p.peek()) != 0; p.at++ {
			p.flags &^= flagOf(p.ahead(0))
		}
	}
}

func (p *parser) groupName() string {
	p.at++
	from := p.at
	for isLetter(p.ahead(0)) || p.at > from && isDigit(p.ahead(0)) {
		p.at++
	}
	name := string(p.source[from:p.at])
	if name == "" || p.take() != '>' || p.names[name] != 0 {
		fail("a group's name must be a letter and then letters or digits, and no other group may have it")
	}
	return name
}

func (p *parser) newGroup(name string) *node {
	p.groups = append(p.groups, &node{group: len(p.groups) + 1})
	if name != "" {
		p.names[name] = len(p.groups)
	}
	return p.groups[len(p.groups)-1]
}

func (p *parser) lookAround(way direction, groupsBefore int) *node {
	negated := p.take() == '!'
	body := p.alternatives()
	if way == lookingBehind {
		body.walk(requireObviousLength)
	}
	p.markUnsure(p.groups[groupsBefore:], "which is inside a look-around: move it out")
	return looking(way, body, negated)
}

func requireObviousLength(n *node) {
	if n.kind == repetition && (n.max == unbounded || n.parts[0].chooses && (n.min != 0 || n.max != 1)) {
		fail("a look-behind must have an obvious greatest length: write a count such as {0,20} for * or +, and repeat no group that has choices")
	}
}

func looking(way direction, body *node, negated bool) *node {
	return asserting(test{kind: lookAround, program: newProgram(body, way), negated: negated})
}

func (p *parser) markUnsure(groups []*node, why string) {
	p.meter(len(groups) / 16)
	for _, group := range groups {
		group.unsure = why
	}
}

// quantified reads the quantifier of an atom, if it has one. The groups are those that the atom has or is.
func (p *parser) quantified(atom *node, groups []*node) *node {
	least := 0
	most := unbounded
	switch {
	case p.accept('?'):
		most = 1
	case p.accept('+'):
		least = 1
	case p.accept('{'):
		least, most = p.counts()
	case !p.accept('*'):
		return atom
	}
	lazy := p.accept('?')
	if !lazy && p.accept('+') {
		return possessive(atom, least, most)
	}
	return repeating(p.asJavaRepeats(atom, least, most, groups), least, most, lazy)
}

func (p *parser) counts() (least, most int) {
	number := func() (n int) {
		if !isDigit(p.peek()) {
			fail(`a { does not begin a count such as {2} or {0,5}: write \{ for the character`)
		}
		for isDigit(p.peek()) {
			n = n*10 + int(p.take()-'0')
			if n >= unbounded {
				fail("a count is too large: write {n,} for no limit")
			}
		}
		return n
	}
	least = number()
	most = least
	if p.accept(',') {
		most = unbounded
		if p.peek() != '}' {
			most = number()
		}
	}
	if !p.accept('}') || most < least {
		fail("a count is not closed, or its limits are in the wrong order")
	}
	return least, most
}

// possessive takes all the characters that it may, so none of them can come next.
func possessive(atom *node, least, most int) *node {
	if atom.kind != characters {
		fail("a possessive quantifier, such as *+, is supported only after one character or class: leave out its +")
	}
	all := sequenceOf(repeating(atom, least, most, false), looking(lookingAhead, atom, true))
	if most == unbounded {
		return all
	}
	return anyOf(repeating(atom, most, most, false), all)
}

// asJavaRepeats returns the body of a repetition, and notes where Java's loops differ from Go's. Java leaves a loop after
// an empty turn, and keeps that turn's groups. It never backtracks within the turn of a body that has no choices.
func (p *parser) asJavaRepeats(body *node, least, most int, groups []*node) *node {
	const advice = "a repeated part that can match nothing: make that part need a character"
	switch {
	case body.hasLineBreak && body.kind == alternatives && !body.chooses:
		return anyOf(crlf, sequenceOf(looking(lookingAhead, crlf, true), oneOf(verticalSpace)))
	case most == 1 && least == 0:
	case body.hasLineBreak && !body.chooses:
		fail(`\R is not supported in a repeated group that has a fixed form: write \r?\n`)
	case body.shortest == 0 && body.assertions > 0 && least > 1:
		fail("an anchor or a look-around is not supported in %s", advice)
	case body.shortest == 0:
		p.markUnsure(groups, "which is in "+advice)
		if body.prefersEmpty || body.assertions > 0 {
			p.unsure = "only matches() supports this kind of " + strings.TrimPrefix(advice, "a ")
		}
	default:
		// Java writes a group that is repeated itself once more after the match, with the text of an earlier turn of the loop around it.
		isSafe := func(g *node) bool { return g == body || body.chooses && !g.isRepeated }
		p.markUnsure(slices.DeleteFunc(slices.Clone(groups), isSafe),
			"in which Java can leave the text of an earlier attempt, because a group around it is repeated: capture the whole repetition")
		body.isRepeated = body.kind == capture
	}
	return body
}
