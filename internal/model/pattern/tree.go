package pattern

import "slices"

type kind uint8

const (
	characters kind = iota
	sequence
	alternatives
	repetition
	capture
	assertion
)

// unbounded stands for a count or a length without a limit. Sums and products stop there.
const unbounded = 1 << 30

// A node is a part of a pattern.
type node struct {
	kind  kind
	set   set
	parts []*node
	// min, max and lazy are those of a repetition.
	min, max int
	lazy     bool
	// group is the number of a capture, and unsure says why Go may give it another text than Java.
	group  int
	unsure string
	// isRepeated marks a capture that has a quantifier of its own, other than ?.
	isRepeated bool
	test       *test

	// shortest and longest count the characters of a match.
	shortest, longest int
	// assertions is the most that a match passes at one position, and allAssertions how many the node has.
	assertions, allAssertions int
	// prefersEmpty says that the node may try an empty match before a longer one.
	prefersEmpty bool
	// chooses says that it has alternatives or a variable count. The line break \R counts as neither, and sets hasLineBreak.
	chooses, hasLineBreak bool
}

func product(a, b int) int { return min(a*b, unbounded) }

func oneOf(s set) *node { return &node{kind: characters, set: s, shortest: 1, longest: 1} }

func asserting(t test) *node {
	return &node{kind: assertion, test: &t, assertions: 1, allAssertions: 1}
}

func combining(kind kind, parts ...*node) *node {
	n := &node{kind: kind, parts: parts}
	for _, part := range parts {
		n.allAssertions += part.allAssertions
		n.chooses = n.chooses || part.chooses
		n.hasLineBreak = n.hasLineBreak || part.hasLineBreak
		n.prefersEmpty = n.prefersEmpty || part.prefersEmpty
	}
	return n
}

func sequenceOf(parts ...*node) *node {
	if len(parts) == 1 {
		return parts[0]
	}
	n := combining(sequence, parts...)
	for _, part := range parts {
		n.shortest = min(n.shortest+part.shortest, unbounded)
		n.longest = min(n.longest+part.longest, unbounded)
		n.assertions += part.assertions
	}
	n.prefersEmpty = n.prefersEmpty && n.shortest == 0
	return n
}

func anyOf(parts ...*node) *node {
	if len(parts) == 1 {
		return parts[0]
	}
	n := combining(alternatives, parts...)
	n.shortest = unbounded
	n.chooses = true
	for _, part := range parts {
		n.prefersEmpty = n.prefersEmpty || n.shortest == 0
		n.shortest = min(n.shortest, part.shortest)
		n.longest = max(n.longest, part.longest)
		n.assertions = max(n.assertions, part.assertions)
	}
	return n
}

func repeating(body *node, least, most int, lazy bool) *node {
	n := combining(repetition, body)
	n.min = least
	n.max = most
	n.lazy = lazy
	n.shortest = product(least, body.shortest)
	n.longest = product(most, body.longest)
	n.assertions = body.assertions
	if most > 1 { // One turn ends where the next begins, perhaps in another alternative.
		n.assertions = min(2*body.assertions, body.allAssertions)
	}
	n.chooses = n.chooses || least != most
	n.prefersEmpty = n.prefersEmpty || lazy && n.shortest == 0
	return n
}

// enclose makes a capture of a node that has only its number yet.
func (n *node) enclose(body *node) *node {
	group := n.group
	*n = *combining(capture, body)
	n.group = group
	n.shortest = body.shortest
	n.longest = body.longest
	n.assertions = body.assertions
	return n
}

// walk visits a node and all within it, but does not enter a look-around.
func (n *node) walk(visit func(*node)) {
	visit(n)
	for _, part := range n.parts {
		part.walk(visit)
	}
}

// items returns what follows one another at the top of a node.
func (n *node) items() []*node {
	if n.kind == sequence {
		return slices.Clone(n.parts)
	}
	return []*node{n}
}

func (n *node) asserts(kinds ...testKind) bool {
	return n.kind == assertion && slices.Contains(kinds, n.test.kind)
}
