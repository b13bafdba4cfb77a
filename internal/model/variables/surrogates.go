package variables

import "bytes"

// HasLoneSurrogateOutside is HasLoneSurrogate for all but the values of some members, at any depth. exempt is
// given a member's name and the first byte of its value.
func HasLoneSurrogateOutside(text []byte, exempt func(name string, first byte) bool) bool {
	c := checker{text: text}
	for {
		skipped := bytes.IndexByte(text[c.at:], '"')
		if skipped < 0 {
			return false
		}
		c.at += skipped
		began := c.at
		if !c.value(1) {
			return HasLoneSurrogate(text[began:])
		}
		quoted := bytes.TrimSpace(text[began:c.at])
		if HasLoneSurrogate(quoted) {
			return true
		}
		c.space()
		if c.at == len(text) || text[c.at] != ':' {
			continue
		}
		c.at++
		c.space()
		if c.at < len(text) && exempt(string(quoted[1:len(quoted)-1]), text[c.at]) && !c.value(1) {
			return HasLoneSurrogate(text[began:])
		}
	}
}
