// Package merges is an exhaustive model of a proposed hand-over from two shards to one. journal/2027-01-10-merging-shards.md has the design.
//
// Three nodes hold both parents, the merged group and the right parent's fallback. A parent's log is taken to be linearizable.
// A proposal may reach it at any later time, which covers deposed leaders and restarts. Each node applies each log at its own pace, and
// one may lose its disk. The rows themselves are not modelled: a parent's state is whether it has had one write.
package merges

import "slices"

type decision uint8

const (
	undecided decision = iota
	sealed
	abandoned
)

// The parents, and the groups that may follow them.
const left, right, merged, fallback = 0, 1, 0, 1

// A parent is a log, or what a node has applied of it.
type parent struct {
	written  bool
	decision decision
}

// A successor is a node's replica of one, with the writes that it began from.
type successor struct {
	exists  bool
	written [2]bool
}

type node struct {
	parents    [2]parent
	successors [2]successor
}

type state struct {
	logs     [2]parent
	proposed [2][3]bool
	nodes    [3]node
	// ended says that the catalog has closed the move, and kept which of the successors it lists.
	ended bool
	kept  [2]bool
	wiped bool
}

// A mistake is a rule that is left out. The empty one is the design.
type mistake string

const (
	sealsIndependently  mistake = "the left parent seals without having seen the right one's seal"
	fallsBackOnTimeout  mistake = "the fallback begins when the left parent is late"
	mergesOnOneSeal     mistake = "a node merges before it has applied the right parent's seal"
	endsAtFirstAbandon  mistake = "the catalog closes the move when either parent abandons it"
	lastDecisionDecides mistake = "a later decision in a log replaces the first"
)

func (m mistake) steps(s state, to func(string, state)) {
	try := func(what string, allowed bool, change func(*state)) {
		if next := s; allowed {
			change(&next)
			if next != s {
				to(what, next)
			}
		}
	}
	for p, name := range [2]string{"left", "right"} {
		log := s.logs[p]
		try(name+" takes a write", log.decision != sealed, func(s *state) { s.logs[p].written = true })
		try(name+" proposes to abandon", !s.ended, func(s *state) { s.proposed[p][abandoned] = true })
		maySeal := p == right || m == sealsIndependently || slices.ContainsFunc(s.nodes[:], func(n node) bool { return n.parents[right].decision == sealed })
		try(name+" proposes to seal", !s.ended && maySeal, func(s *state) { s.proposed[p][sealed] = true })
		for _, d := range []decision{sealed, abandoned} {
			counts := log.decision == undecided || m == lastDecisionDecides
			try(name+" logs a decision", s.proposed[p][d] && counts, func(s *state) { s.logs[p].decision = d })
		}
	}
	for i, n := range s.nodes {
		for p := range s.logs {
			try("a node catches up", !s.ended, func(s *state) { s.nodes[i].parents[p] = s.logs[p] })
		}
		l := n.parents[left].decision
		r := n.parents[right].decision
		try("a node merges", !s.ended && l == sealed && (r == sealed || m == mergesOnOneSeal), func(s *state) {
			s.nodes[i].successors[merged] = successor{true, [2]bool{n.parents[left].written, n.parents[right].written}}
		})
		try("a node forks the fallback", !s.ended && r == sealed && (l == abandoned || l == undecided && m == fallsBackOnTimeout), func(s *state) {
			s.nodes[i].successors[fallback] = successor{true, [2]bool{right: n.parents[right].written}}
		})
		for g := range n.successors {
			for _, other := range s.nodes {
				try("a node fetches a snapshot", other.successors[g].exists, func(s *state) { s.nodes[i].successors[g] = other.successors[g] })
			}
		}
		try("a node loses its disk", !s.wiped, func(s *state) {
			s.nodes[i] = node{}
			s.wiped = true
		})
	}
	for g := range s.kept {
		try("the catalog lists a successor", !s.ended && s.hasQuorum(g), func(s *state) {
			s.ended = true
			s.kept[g] = true
		})
	}
	isOff := s.logs[right].decision == abandoned || m == endsAtFirstAbandon && s.logs[left].decision == abandoned
	try("the catalog drops the move", isOff, func(s *state) { s.ended = true })
}

func (s state) copies(g int) (count int) {
	for _, n := range s.nodes {
		if n.successors[g].exists {
			count++
		}
	}
	return count
}

func (s state) hasQuorum(g int) bool { return s.copies(g) >= 2 }

// isUnsafe reports whether two groups could take commands for one slot, or a successor lacks a write.
func (s state) isUnsafe() bool {
	for _, n := range s.nodes {
		m := n.successors[merged]
		f := n.successors[fallback]
		if m.exists && (s.logs[left] != parent{m.written[left], sealed} || s.logs[right] != parent{m.written[right], sealed}) {
			return true
		}
		if f.exists && (s.logs[right] != parent{f.written[right], sealed} || s.copies(merged) > 0) {
			return true
		}
	}
	return false
}

// isStranded reports whether nothing more can happen, and some slots have no group or the move is still open.
func (m mistake) isStranded(s state) bool {
	canGoOn := false
	m.steps(s, func(string, state) { canGoOn = true })
	serves := func(g int) bool { return s.kept[g] && s.hasQuorum(g) }
	isServed := (s.logs[left].decision != sealed || serves(merged)) && (s.logs[right].decision != sealed || serves(merged) || serves(fallback))
	return !canGoOn && (!s.ended || !isServed)
}
