package bpmn

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// A file may have many processes and a large diagram, while a shard needs one process at a time, and may have to
// parse it again and again. So a shard gets only an excerpt of the file: the process, the messages, signals, errors,
// escalations and associations that it refers to, and the root's tags around them.

// The work of parsing, in the units of a shard's meter, which are roughly 10 ns.
const (
	// ByteWork is for each byte of an excerpt, and so is the least that one costs.
	ByteWork      = 2
	nodeWork      = 60
	attributeWork = 20
	elementWork   = 300
	// sourceWork is for each byte of FEEL, and stepWork for each step of a constant's evaluation.
	sourceWork = 40
	stepWork   = 10
	// describedWork is for each byte that describes the elements of an ad-hoc subprocess.
	describedWork = 4
)

// An Excerpt says which parts of a file one process needs.
type Excerpt struct {
	// Offsets has the beginning and the end of each part, in order.
	Offsets []uint32
	// Work is what it costs to parse them.
	Work int
}

// A span is a range of a file's bytes.
type span struct{ from, to int }

// A part is a child of the root element.
type part struct {
	span
	// work is what its parsing has cost so far, apart from its bytes.
	work int
}

// excerpt returns the Excerpt of the process that has just been read.
func (p *parser) excerpt() (e Excerpt) {
	spans := []span{p.startTag}
	for _, needed := range slices.SortedFunc(maps.Keys(p.needed), func(a, b *part) int { return cmp.Compare(a.from, b.from) }) {
		spans = append(spans, needed.span)
		e.Work += needed.work
	}
	for _, s := range append(spans, p.endTag) {
		e.Offsets = append(e.Offsets, uint32(s.from), uint32(s.to))
		e.Work += (s.to - s.from) * ByteWork
	}
	e.Work += len(p.root.Attr) * attributeWork
	return e
}

// Cut returns the parts of a file at some offsets, or all of it if there are none.
func Cut(file []byte, offsets []uint32) (excerpt []byte) {
	if len(offsets) == 0 {
		return file
	}
	for s := range slices.Chunk(offsets, 2) {
		excerpt = append(excerpt, file[s[0]:s[1]]...)
	}
	return excerpt
}

// ParseProcess returns one process of a file that Parse has accepted, or of that process's excerpt. It is the same
// process either way, apart from its Excerpt. If the id is qualified, so are the process's names.
func ParseProcess(resourceName, id string, xml []byte) (*Process, error) {
	processes, _, err := (&Usage{stored: true}).parse(resourceName, xml, func(n *node) bool { return n.attr("id") == api.Bare(id) })
	if err != nil {
		return nil, fmt.Errorf("process %q: %w", id, err)
	}
	processes[0].Qualify(api.TenantOf(id))
	return processes[0], nil
}
