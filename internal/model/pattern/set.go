package pattern

import (
	"cmp"
	"slices"
	"sync"
	"unicode"
)

// A set has ranges of code points, in order and apart. Sets are shared, and never changed.
type set []span

type span struct{ first, last rune }

// spans returns the set of some pairs of a first and a last character.
func spans(pairs string) (s set) {
	for pair := range slices.Chunk([]rune(pairs), 2) {
		s = append(s, span{pair[0], pair[1]})
	}
	return unionOf(s)
}

// unionOf also takes ranges that are out of order.
func unionOf(sets ...set) (union set) {
	all := slices.Concat(sets...)
	slices.SortFunc(all, func(a, b span) int { return cmp.Compare(a.first, b.first) })
	for _, s := range all {
		if last := len(union) - 1; last >= 0 && s.first <= union[last].last+1 {
			union[last].last = max(union[last].last, s.last)
		} else {
			union = append(union, s)
		}
	}
	return union
}

func (p *parser) joined(sets ...set) set {
	for _, s := range sets {
		p.meter(len(s))
	}
	return unionOf(sets...)
}

func (s set) complement() (rest set) {
	next := rune(0)
	for _, r := range s {
		if r.first > next {
			rest = append(rest, span{next, r.first - 1})
		}
		next = r.last + 1
	}
	if next <= unicode.MaxRune {
		rest = append(rest, span{next, unicode.MaxRune})
	}
	return rest
}

func (s set) contains(c rune) bool {
	at, _ := slices.BinarySearchFunc(s, c, func(r span, c rune) int { return cmp.Compare(r.last, c) })
	return at < len(s) && s[at].first <= c
}

func tables(tables ...*unicode.RangeTable) set {
	var all set
	add := func(first, last, stride rune) {
		for c := first; stride > 1 && c <= last; c += stride {
			all = append(all, span{c, c})
		}
		if stride == 1 {
			all = append(all, span{first, last})
		}
	}
	for _, table := range tables {
		for _, r := range table.R16 {
			add(rune(r.Lo), rune(r.Hi), rune(r.Stride))
		}
		for _, r := range table.R32 {
			add(rune(r.Lo), rune(r.Hi), rune(r.Stride))
		}
	}
	return unionOf(all)
}

// A casing is a character that has another case, with its upper case and the lower case of that.
type casing struct{ c, upper, folded rune }

var casings = sync.OnceValue(func() (all []casing) {
	for _, r := range unicode.CaseRanges {
		for c := rune(r.Lo); c <= rune(r.Hi); c++ {
			all = append(all, casing{c, unicode.ToUpper(c), fold(c)})
		}
	}
	return all
})

var byFolded = sync.OnceValue(func() map[rune]set {
	sets := map[rune]set{}
	for _, c := range casings() {
		sets[c.folded] = unionOf(sets[c.folded], set{{c.c, c.c}, {c.folded, c.folded}})
	}
	return sets
})

func fold(c rune) rune { return unicode.ToLower(unicode.ToUpper(c)) }

// literal returns what one character of the pattern matches.
func (p *parser) literal(c rune) set {
	switch {
	case !p.has(ignoreCase):
	case !p.has(unicodeCase):
		return p.between(c, c)
	case unicode.ToUpper(c) != fold(c):
		return byFolded()[fold(c)]
	}
	return set{{c, c}}
}

// between returns what a range matches. Without the flag u, only the letters of ASCII have another case.
func (p *parser) between(first, last rune) set {
	s := set{{first, last}}
	if !p.has(ignoreCase) {
		return s
	} else if !p.has(unicodeCase) {
		for _, a := range "Aa" {
			from := max(first, a)
			to := min(last, a+25)
			if from <= to {
				s = append(s, span{from ^ 0x20, to ^ 0x20})
			}
		}
		return unionOf(s)
	}
	p.meter(len(casings()) / 16)
	for _, c := range casings() {
		if first <= c.upper && c.upper <= last || first <= c.folded && c.folded <= last {
			s = append(s, span{c.c, c.c})
		}
	}
	return p.joined(s)
}
