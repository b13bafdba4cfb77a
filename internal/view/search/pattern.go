package search

import "unicode/utf8"

// A pattern is the operand of $like: * stands for any text, ? for one character, and a backslash
// takes the next character literally.
//
// It is matched by the shift-and algorithm. Bit i of a state says that the text so far matches the
// pattern's first i characters, stars aside. Each character of the text moves all the bits at once,
// so nothing is tried twice, and the cost is the text's length times the state's few words.
type pattern struct {
	// length counts the characters other than stars. Bit length is the one that accepts.
	length int
	// stars has the bits that a star keeps set, whatever character comes.
	stars bitSet
	// anything has the bits that any character advances. ascii and others have those that one
	// character advances as well, and are nil for a character that the pattern lacks.
	anything bitSet
	ascii    [utf8.RuneSelf]bitSet
	others   map[rune]bitSet
	state    bitSet
}

type bitSet []uint64

func (b bitSet) set(bit int)      { b[bit/64] |= 1 << (bit % 64) }
func (b bitSet) has(bit int) bool { return b[bit/64]&(1<<(bit%64)) != 0 }

func compile(source string) *pattern {
	words := len(source)/64 + 1
	p := &pattern{stars: make(bitSet, words), anything: make(bitSet, words), others: map[rune]bitSet{}}
	escaped := false
	for _, r := range source {
		switch {
		case !escaped && r == '*':
			p.stars.set(p.length)
		case !escaped && r == '?':
			p.anything.set(p.length)
			p.length++
		case escaped || r != '\\':
			p.addLiteral(r)
		}
		escaped = !escaped && r == '\\'
	}
	p.state = make(bitSet, p.length/64+1)
	return p
}

func (p *pattern) addLiteral(r rune) {
	if p.others[r] == nil {
		p.others[r] = make(bitSet, len(p.anything))
	}
	p.others[r].set(p.length)
	if r < utf8.RuneSelf {
		p.ascii[r] = p.others[r]
	}
	p.length++
}

// advancedBy returns the bits that a character advances, beside those of anything.
func (p *pattern) advancedBy(r rune) bitSet {
	var bits bitSet
	if r < utf8.RuneSelf {
		bits = p.ascii[r]
	} else {
		bits = p.others[r]
	}
	if bits == nil {
		return p.anything
	}
	return bits
}

// match reports whether the whole text matches, and how many of its bytes had to be read.
func (p *pattern) match(text string) (matches bool, read int) {
	clear(p.state)
	p.state.set(0)
	endsInStar := p.stars.has(p.length)
	for at, r := range text {
		if endsInStar && p.state.has(p.length) {
			return true, at
		}
		literal := p.advancedBy(r)
		var carry, alive uint64
		for i, word := range p.state {
			advancing := word & (literal[i] | p.anything[i])
			p.state[i] = advancing<<1 | carry | word&p.stars[i]
			carry = advancing >> 63
			alive |= p.state[i]
		}
		if alive == 0 {
			return false, at
		}
	}
	return p.state.has(p.length), len(text)
}
