package pattern

import (
	"regexp"
	"slices"
	"strconv"
)

// A writer puts a program into Go's syntax.
type writer struct {
	program *program
	marked  bool
	text    *text
	source  []byte
	groups  []int
}

func compile(p *program, v variant, t *text) *compiled {
	w := &writer{program: p, marked: v.marked, text: t, groups: []int{0}}
	if p.anchored {
		// With a group in front, regexp does not try for a one-pass matcher, which can take cubic time to build.
		// The next group has the same number, and takes its place.
		w.write(`(\A)`)
		w.groups = append(w.groups, 0)
	}
	if v.withContext {
		w.write(`(?s:.)`)
	}
	w.write("(")
	size := 2 + w.node(p.tree)
	w.write(")")
	t.meter(200 + 8*size + len(w.source)/4)
	matcher, err := regexp.Compile(string(w.source))
	if err != nil {
		fail("its counts multiply to more than 1,000, which is supported only for a text that is too short to reach them: check the length in FEEL")
	}
	// Each thread of the matcher copies the positions of all groups.
	return &compiled{matcher, 1 + size*(1+len(w.groups)/32)/instructionsPerStep, w.groups}
}

func (w *writer) write(text string) { w.source = append(w.source, text...) }

// node returns about how many instructions it has written, with a repetition as the copies that it is compiled to.
func (w *writer) node(n *node) (size int) {
	w.text.meter(2)
	switch n.kind {
	case characters:
		return w.characters(n.set)
	case assertion:
		w.assertion(n.test)
		return 1
	case repetition:
		return w.repetition(n)
	case capture:
		if w.program.way == searching {
			w.groups = append(w.groups, n.group)
			w.write("(")
			defer w.write(")")
		}
		return 1 + w.node(n.parts[0])
	}
	parts := slices.Clone(n.parts)
	if w.program.way == lookingBehind {
		slices.Reverse(parts)
	}
	w.write("(?:")
	for i, part := range parts {
		if i > 0 && n.kind == alternatives {
			w.write("|")
		}
		size = min(size+w.node(part), unbounded)
	}
	w.write(")")
	return size + 1
}

var markers = set{{firstMarker, lastMarker}}

func (w *writer) characters(s set) (size int) {
	if !w.marked {
		w.class(s)
		return 1
	}
	w.class(markers)
	w.write("*")
	w.class(unionOf(s.complement(), markers).complement())
	return 2
}

func (w *writer) class(s set) {
	w.text.meter(len(s))
	w.write("[")
	if len(s) == 0 {
		w.write(`^\x00-\x{10ffff}`)
	}
	for _, r := range s {
		w.character(r.first)
		if r.last > r.first {
			w.write("-")
			w.character(r.last)
		}
	}
	w.write("]")
}

func (w *writer) character(c rune) {
	w.write(`\x{`)
	w.source = strconv.AppendInt(w.source, int64(c), 16)
	w.write("}")
}

func (w *writer) assertion(a *test) {
	if !w.marked {
		w.write(a.native(w.text))
		return
	}
	var withBit set
	bit := rune(1) << w.program.bitOf(a)
	for first := bit; first < 1<<len(w.program.tests); first += 2 * bit {
		withBit = append(withBit, span{firstMarker + first, firstMarker + first + bit - 1})
	}
	w.class(withBit)
}

func (n *node) hasLargeCount() bool {
	return n.kind == repetition && n.parts[0].shortest > 0 && (n.min > smallCount || n.max > smallCount && n.max < unbounded)
}

// fullLength is the length of the shortest text in which a repetition can reach its greatest count.
func (n *node) fullLength() int { return product(n.max, n.parts[0].shortest) }

// repetition leaves out a large count that the text is too short to reach, since Go compiles a copy of the body for each turn.
func (w *writer) repetition(n *node) (size int) {
	least := n.min
	most := n.max
	if n.hasLargeCount() && w.text.scan().length < n.shortest {
		w.class(nil)
		least = 1
		most = 1
	} else if n.hasLargeCount() && w.text.scan().length <= n.fullLength() {
		most = unbounded
	}
	w.write("(?:")
	size = w.node(n.parts[0])
	w.write("){" + strconv.Itoa(least) + ",")
	copies := least
	if most != unbounded {
		w.write(strconv.Itoa(most))
		copies = most
	}
	w.write("}")
	if n.lazy {
		w.write("?")
	}
	return product(size, max(copies, 1)) + 1 + (copies-least)/2
}
