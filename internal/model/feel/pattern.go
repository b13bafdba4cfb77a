package feel

import (
	"io"
	"regexp"
	"regexp/syntax"
	"strings"
	"unicode"
	"unicode/utf8"
)

// pattern is a regular expression whose matching is charged as it reads.
//
// One match takes linear time, but finding all matches can take quadratic time, and regexp
// offers no way to stop early. It does accept a reader as input, though, so the reader keeps the
// count. A reader cannot start in the middle of the text without losing what ^ and \b need to
// know, hence the second program.
type pattern struct {
	// first is (source); later is one character and then (source).
	first, later *regexp.Regexp
	// size is about the number of instructions, and the work for one character at worst.
	size int
}

// instructionsPerStep is how many instructions of a pattern one step pays for.
const instructionsPerStep = 8

// pattern returns nil for an invalid source. A loop pays for compiling only once. A cache
// that outlived the evaluation would have to be charged for as if it missed.
func (m *machine) pattern(source, flags string) *pattern {
	if strings.Contains(flags, "x") {
		source = strings.Join(strings.Fields(source), "")
	}
	// Camunda passes over other letters, so "gi" works as it does in JavaScript.
	for _, flag := range []string{"s", "m", "i"} {
		if strings.Contains(flags, flag) {
			source = "(?" + flag + ")" + source
		}
	}
	p, seen := m.patterns[source]
	if !seen {
		if m.patterns == nil {
			m.patterns = map[string]*pattern{}
		}
		p = m.compilePattern(source)
		m.patterns[source] = p
	}
	return p
}

func (m *machine) compilePattern(source string) *pattern {
	m.spendOnParsing(source)
	tree, err := syntax.Parse(source, syntax.Perl)
	if err != nil {
		return nil
	}
	size := programSize(tree)
	m.spend(16 * size)
	first, err := regexp.Compile("(" + source + ")")
	if err != nil {
		return nil
	}
	later, err := regexp.Compile("(?s:.)(" + source + ")")
	if err != nil {
		return nil
	}
	// Each thread of the matcher copies the positions of all groups.
	return &pattern{first, later, size * (1 + tree.MaxCap()/32)}
}

// spendOnParsing charges for the two things that make a short pattern slow to parse: a Unicode
// class, and a range that ignores case, which the parser folds one character at a time.
func (m *machine) spendOnParsing(source string) {
	m.spend(200 + 16*len(source))
	m.spend(5000 * (strings.Count(source, `\p`) + strings.Count(source, `\P`)))
	if !mayIgnoreCase.MatchString(source) {
		return
	}
	widest := rune(0o777)
	for _, r := range source {
		widest = max(widest, r)
	}
	if strings.Contains(source, `\x{`) {
		widest = unicode.MaxRune
	}
	const lastFoldedRune = 0x1e943
	for range strings.Count(source, "-") {
		m.spend(2 * int(min(widest, lastFoldedRune)))
	}
}

var mayIgnoreCase = regexp.MustCompile(`\(\?[msU-]*i`)

// programSize counts repetitions as the copies that they are compiled to.
func programSize(tree *syntax.Regexp) int {
	size := 1
	if tree.Op == syntax.OpLiteral {
		size = len(tree.Rune)
	}
	for _, sub := range tree.Sub {
		size += programSize(sub)
	}
	if tree.Op == syntax.OpRepeat {
		size *= max(tree.Min, tree.Max, 1)
	}
	return size
}

// find returns the byte offsets of the first match at or after from, and of its groups.
func (m *machine) find(p *pattern, s string, from int) []int {
	m.spend(builtinSteps)
	program := p.first
	if from > 0 {
		_, width := utf8.DecodeLastRuneInString(s[:from])
		program = p.later
		from = from - width
	}
	match := program.FindReaderSubmatchIndex(&meteredReader{m: m, rest: s[from:], size: p.size})
	if match == nil {
		return nil
	}
	for i := range match {
		if match[i] >= 0 {
			match[i] += from
		}
	}
	return match[2:]
}

// findAll follows Java in allowing an empty match right after another match.
func (m *machine) findAll(p *pattern, s string) (matches [][]int) {
	for from := 0; from <= len(s); {
		match := m.find(p, s, from)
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
	return matches
}

type meteredReader struct {
	m    *machine
	rest string
	size int
}

func (r *meteredReader) ReadRune() (rune, int, error) {
	r.m.spend(1 + r.size/instructionsPerStep)
	if r.rest == "" {
		return 0, 0, io.EOF
	}
	c, width := utf8.DecodeRuneInString(r.rest)
	r.rest = r.rest[width:]
	return c, width, nil
}
