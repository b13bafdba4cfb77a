package pattern

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

type testKind uint8

const (
	textStart testKind = iota
	textEnd
	// lastLineEnd holds at the end of the text, and before a line end that is the last thing in it.
	lastLineEnd
	lineStart
	lineEnd
	wordBoundary
	lookAround
)

// A test is what an assertion demands of a position.
type test struct {
	kind    testKind
	negated bool
	// set has the characters that end a line, or those of a word.
	set     set
	program *program
}

// A text is what a pattern is matched against, with what has been found out about it.
type text struct {
	s       string
	meter   Meter
	scanned bool
	// length counts code points.
	length int
	// hasOtherLineEnds says that some line ends in anything but \n, and hasMarks that there are non-spacing marks.
	hasOtherLineEnds, hasMarks bool
}

func (t *text) scan() *text {
	if !t.scanned {
		t.scanned = true
		t.meter(len(t.s) / 16)
		for _, c := range t.s {
			t.length++
			if c == '\r' || c > unicode.MaxASCII {
				t.hasOtherLineEnds = t.hasOtherLineEnds || lineEnds.contains(c)
				t.hasMarks = t.hasMarks || unicode.Is(unicode.Mn, c)
			}
		}
	}
	return t
}

// after and before return the character beside a position, or end.
func (t *text) after(at int) (c rune, width int) {
	if at == len(t.s) {
		return end, 0
	}
	return utf8.DecodeRuneInString(t.s[at:])
}

func (t *text) before(at int) (c rune, width int) {
	if at == 0 {
		return end, 0
	}
	return utf8.DecodeLastRuneInString(t.s[:at])
}

// lastLineEnd returns how many characters the line end at the end of the text has.
func (t *text) lastLineEnd() int {
	if strings.HasSuffix(t.s, "\r\n") {
		return 2
	} else if c, _ := t.before(len(t.s)); lineEnds.contains(c) {
		return 1
	}
	return 0
}

// native returns an assertion of Go's that means the same in this text, if there is one.
func (a *test) native(t *text) string {
	switch {
	case a.kind == textStart:
		return `\A`
	case a.kind == textEnd, a.kind == lastLineEnd && t.lastLineEnd() == 0:
		return `\z`
	case a.kind == lineEnd && !t.scan().hasOtherLineEnds:
		return `(?m:$)`
	case a.kind == lineStart && t.s != "" && t.lastLineEnd() == 0 && !t.scan().hasOtherLineEnds:
		return `(?m:^)`
	case a.kind != wordBoundary || len(a.set) != len(asciiWord) || t.scan().hasMarks:
		return ""
	case a.negated:
		return `\B`
	}
	return `\b`
}

func (a *test) holds(t *text, at int) bool {
	t.meter(1)
	previous, previousWidth := t.before(at)
	next, width := t.after(at)
	splitsLineEnd := previous == '\r' && next == '\n' && a.set.contains('\r')
	switch a.kind {
	case textStart:
		return at == 0
	case textEnd:
		return next == end
	case lastLineEnd:
		return next == end || a.set.contains(next) && !splitsLineEnd && (at+width == len(t.s) || t.s[at:] == "\r\n")
	case lineStart:
		return next != end && (at == 0 || a.set.contains(previous) && !splitsLineEnd)
	case lineEnd:
		return next == end || a.set.contains(next) && !splitsLineEnd
	case wordBoundary:
		return (a.isWord(t, previous, at-previousWidth) != a.isWord(t, next, at)) != a.negated
	}
	return a.program.matchesAt(t, at) != a.negated
}

// isWord also holds for a non-spacing mark on a letter or a digit.
func (a *test) isWord(t *text, c rune, at int) bool {
	if a.set.contains(c) || !unicode.Is(unicode.Mn, c) {
		return a.set.contains(c)
	}
	for width := 0; unicode.Is(unicode.Mn, c); at -= width {
		t.meter(1)
		c, width = t.before(at)
	}
	return unicode.IsLetter(c) || unicode.IsDigit(c)
}
