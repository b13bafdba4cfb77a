package pattern

import (
	"math/rand/v2"
	"strings"
)

// A generator makes patterns and texts from few characters, so that they often match.
type generator struct{ *rand.Rand }

func (g generator) pick(words string) string {
	all := strings.Split(words, "  ")
	return all[g.IntN(len(all))]
}

func (g generator) text() (s string) {
	alphabet := []rune(g.pick("ab  abc  aAb\n  ab\r\n  a\n  abAB1_ .-\n\r  aéÉ\u0301 ßKk\u212aıIſs\u0085\u2028中Ж٣€  a&^]-#\\\t "))
	for range g.IntN(4) * g.IntN(4) * (1 + g.IntN(20)/19*3) {
		s += string(alphabet[g.IntN(len(alphabet))])
	}
	return s
}

func (g generator) pattern() (s string) {
	if g.IntN(10) == 0 {
		return g.pick(`  ^  (?m)`) + g.loop(2)
	} else if g.IntN(5) > 0 {
		return g.pick(`          (?i)  (?m)  (?s)  (?iu)  (?x)  (?md)  (?d)  (?U)  (?iU)  ^`) + g.alternatives(2)
	}
	for range 1 + g.IntN(7) {
		s += g.pick(`a  b  [  [  ]  ]  [^  ^  $  -  -  &&  &  (  )  (?  (?x)  (?i)  :  <  >  =  !  \  \Q  \E  {  }  1  0  ,  *  +  ?  |  #  ` + " \t  \n  " + `\d  \v  \c  \x  \0  \u00  61  .`)
	}
	return s
}

// loop gives a repeated group whose alternatives need a character, and may begin and end with assertions.
func (g generator) loop(depth int) string {
	const edges = `      \b  \B  ^  $  (?=a)  (?!b)  (?<=a)  (?<!b)`
	var choices []string
	for range 1 + g.IntN(3) {
		body := g.pick(`a  b  .  \n  (a)  b+`)
		if depth > 0 && g.IntN(3) == 0 {
			body = g.loop(depth - 1)
		}
		choices = append(choices, g.pick(edges)+body+g.pick(edges))
	}
	return g.pick(`(  (?:`) + strings.Join(choices, "|") + ")" + g.pick(`+  +  +?  {2}  {1,3}`)
}

func (g generator) alternatives(depth int) (s string) {
	for range g.IntN(3) + g.IntN(2) {
		s += g.atom(depth) + g.quantifier()
	}
	if g.IntN(5) == 0 {
		return s + "|" + g.alternatives(depth)
	}
	return s
}

func (g generator) quantifier() string {
	if g.IntN(5) < 3 {
		return ""
	}
	return g.pick(`*  +  ?  *  +  ?  {2}  {0,2}  {1,}  {2,3}  {0}  {1,17}  {17,}  {0,2000}`) + g.pick(`        ?  ?  +`)
}

func (g generator) atom(depth int) string {
	switch n := g.IntN(16); {
	case n < 4 && depth > 0:
		return g.pick(`(  (  (  (?:  (?:  (?=  (?!  (?<=  (?<!  (?i:  (?-i:  (?<n>`) + g.alternatives(depth-1) + ")"
	case n < 10:
		return g.pick(`a  a  a  b  b  .  [ab]  [^a]`)
	case n < 12:
		return g.pick(`^  $  $  \b  \B  \A  \z  \Z  \R  (?m)  (?i)`)
	case n < 13:
		return g.class(2)
	}
	return g.member()
}

func (g generator) member() string {
	return g.pick(`a  A  c  k  s  I  é  É  1  \n  \r  \.  \€  \x61  \u00e9  \x{4e2d}  \0141  \cJ  \t  \Qa.\E  \d  \D  \s  \S  \w  \W  \h  \H  \v  \V  ` +
		`\pL  \p{Lu}  \P{Ll}  \p{IsLu}  \p{gc=Nd}  \p{Mn}  \p{Sc}  \p{Alpha}  \p{Alnum}  \p{Lower}  \p{Upper}  \p{Punct}  \p{Space}  \p{Blank}  \p{Print}  \p{ASCII}  ` +
		`\p{IsLatin}  \p{sc=Han}  \P{IsCyrillic}  \p{IsAlphabetic}  \p{IsLowercase}  \p{IsUpper}  \p{IsPunct}  \p{IsWhite_Space}  \p{javaLowerCase}  \p{InBasicLatin}  \p{InCombiningDiacriticalMarks}`)
}

func (g generator) class(depth int) string {
	s := g.pick(`[  [  [^`)
	for range 1 + g.IntN(3) {
		switch n := g.IntN(8); {
		case n == 0 && depth > 0:
			s += g.class(depth - 1)
		case n == 1 && depth > 0:
			s += g.member() + "&&" + g.pick(g.class(depth-1)+"  a-k")
		case n < 4:
			s += g.pick(`a-z  A-Z  a-b  0-9  Z-a  à-ÿ  -  ^  &  \x00-\x7f`)
		default:
			s += g.member()
		}
	}
	return s + "]"
}
