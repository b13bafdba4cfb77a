package pattern

import (
	"io"
	"regexp"
	"slices"
)

type direction uint8

const (
	searching direction = iota
	lookingAhead
	// lookingBehind reads both the pattern and the text backwards.
	lookingBehind
)

const (
	// findSteps is the fixed price of one run of the matcher.
	findSteps = 4
	// instructionsPerStep is how many instructions one step pays for, at one character.
	instructionsPerStep = 8
	// smallCount is the greatest count that is compiled as it is, whatever the length of the text.
	smallCount = 16
)

// A program matches a whole pattern, or the inside of a look-around.
//
// Go's regexp takes linear time for one match, but all matches can take quadratic time, and it has no way to stop early.
// It does accept a reader as input, so the reader charges the meter.
//
// The reader also supplies the assertions that Go lacks. It then gives some markers before each character and before the
// end. A marker is a surrogate, which no text contains, and its low bits say which assertions hold at that position. In the
// compiled pattern an assertion consumes one marker that has its bit, and a character first skips the markers that are left.
type program struct {
	tree *node
	way  direction
	// anchored says that a match can begin only where the matcher does.
	anchored bool
	// opening has the assertions around a leading ^. They are tested once, at the start of the text, and are not in the tree.
	opening []*test
	// tests has the different assertions of the tree, in the order of their bits.
	tests []*test
	// limits has the lengths of texts above which a large count is written in another way; see writer.repetition.
	limits   []int
	compiled map[variant]*compiled
}

// A variant is one way of writing a program, which suits some texts.
type variant struct {
	// marked says that assertions are tested by markers.
	marked bool
	// withContext says that the reader begins one character early, for Go's assertions to see.
	withContext bool
	// exceeded is how many of the limits the text is longer than.
	exceeded int
}

type compiled struct {
	*regexp.Regexp
	// steps is the price of one character at worst.
	steps int
	// groups has the number in the pattern of each of Go's groups.
	groups []int
}

func newProgram(tree *node, way direction) *program {
	p := &program{tree: tree, way: way, anchored: way != searching}
	items := tree.items()
	leading := slices.IndexFunc(append(items, crlf), func(n *node) bool { return n.kind != assertion })
	if way == searching && slices.ContainsFunc(items[:leading], func(n *node) bool { return n.asserts(textStart) }) {
		for _, n := range items[:leading] {
			p.opening = append(p.opening, n.test)
		}
		p.tree = sequenceOf(items[leading:]...)
		p.anchored = true
	}
	p.tree.walk(func(n *node) {
		if n.kind == assertion && p.bitOf(n.test) < 0 {
			p.tests = append(p.tests, n.test)
			if len(p.tests) > markerBits {
				fail("more than %d different anchors and look-arounds are supported only right after a leading ^", markerBits)
			}
		} else if n.hasLargeCount() {
			p.limits = append(p.limits, n.shortest-1, n.fullLength())
		}
	})
	return p
}

func (p *program) bitOf(a *test) int {
	return slices.IndexFunc(p.tests, func(b *test) bool {
		return a.kind == b.kind && a.negated == b.negated && a.program == b.program && len(a.set) == len(b.set)
	})
}

func (p *program) matchesAt(t *text, at int) bool {
	if p.tree.kind == characters {
		c, _ := p.adjacentRune(t, at)
		return p.tree.set.contains(c)
	}
	return p.find(t, at) != nil
}

func (p *program) adjacentRune(t *text, at int) (c rune, width int) {
	if p.way == lookingBehind {
		return t.before(at)
	}
	return t.after(at)
}

// find returns the byte offsets of the first match from a position on, and of its groups. Only those of a search mean anything.
func (p *program) find(t *text, from int) []int {
	t.meter(findSteps + len(p.limits)/16)
	if len(p.opening) > 0 && from > 0 || slices.ContainsFunc(p.opening, func(a *test) bool { return !a.holds(t, 0) }) || p.isTooLong(t, from) {
		return nil
	}
	v := p.variantFor(t, from)
	if v.withContext {
		_, width := t.before(from)
		from -= width
	}
	if p.compiled[v] == nil {
		if p.compiled == nil {
			p.compiled = map[variant]*compiled{}
		}
		p.compiled[v] = compile(p, v, t)
	}
	c := p.compiled[v]
	r := &reader{program: p, text: t, at: from, steps: c.steps}
	if v.marked {
		r.markers = p.tree.assertions
	}
	found := c.FindReaderSubmatchIndex(r)
	if found == nil {
		return nil
	}
	match := slices.Repeat([]int{-1}, 2*c.groups[len(c.groups)-1]+2)
	t.meter(len(match) / 16)
	for i, offset := range found[2:] {
		if offset >= 0 {
			match[2*c.groups[i/2]+i%2] = from + offset/(r.markers+1)
		}
	}
	return match
}

// isTooLong settles a check of length, such as ^.{1,2000}$, for a text that would need its count compiled.
func (p *program) isTooLong(t *text, from int) bool {
	if len(p.limits) == 0 || !p.anchored || from > 0 || p.way == lookingBehind || p.tree.kind != sequence {
		return false
	}
	return p.tree.parts[len(p.tree.parts)-1].asserts(textEnd, lastLineEnd) && t.scan().length-t.lastLineEnd() > p.tree.longest
}

func (p *program) variantFor(t *text, from int) (v variant) {
	for _, a := range p.tests {
		v.marked = v.marked || p.way == lookingBehind || a.native(t) == ""
	}
	v.withContext = !v.marked && from > 0 && len(p.tests) > 0
	for _, limit := range p.limits {
		if t.scan().length > limit {
			v.exceeded++
		}
	}
	return v
}

const (
	firstMarker = 0xd800
	lastMarker  = 0xdfff
	markerBits  = 11
)

// A reader gives the matcher a text. The widths that it reports make each position's offset a multiple of markers+1.
type reader struct {
	program   *program
	text      *text
	at, steps int
	// markers is how many come at each position, and given how many of them have come at this one.
	markers, given int
	marker         rune
}

func (r *reader) ReadRune() (rune, int, error) {
	r.text.meter(r.steps)
	if r.given < r.markers {
		r.given++
		if r.given == 1 {
			r.marker = firstMarker
			for bit, a := range r.program.tests {
				if a.holds(r.text, r.at) {
					r.marker |= 1 << bit
				}
			}
		}
		return r.marker, 1, nil
	}
	c, width := r.program.adjacentRune(r.text, r.at)
	if c == end {
		return 0, 0, io.EOF
	}
	r.given = 0
	if r.program.way == lookingBehind {
		r.at -= width
	} else {
		r.at += width
	}
	return c, width*(r.markers+1) - r.markers, nil
}
