package serve

import (
	"bytes"
	"container/list"
	"encoding/binary"

	"github.com/millrace-io/millrace/internal/platform/origin"
)

// lanes order the connections that wait for a slot. Until it has one, a caller differs from an unauthenticated client only in its address
// and in having sent a whole greeting. So addresses take turns, and the one with the most connections loses one first.
type lanes struct {
	all  [origin.Lanes]lane
	turn int
	// peeked is the buffer for looking at input.
	peeked [2 << 10]byte
}

// A lane has the connections whose greeting has been heard, and the others. The oldest come first.
type lane struct{ heard, silent list.List }

func (l *lane) len() int { return l.heard.Len() + l.silent.Len() }

func (l *lane) remove(c *countedConn) {
	l.silent.Remove(c.inLine) // A list ignores an element of another.
	l.heard.Remove(c.inLine)
}

func (l *lanes) add(c *countedConn) {
	c.lane = &l.all[origin.Lane(c.socket)]
	c.inLine = c.lane.silent.PushBack(c)
}

// next returns the newest connection of the next lane that has any, and prefers one that has been heard. Some lane must have one.
func (l *lanes) next() *countedConn {
	for {
		l.turn = (l.turn + 1) % len(l.all)
		for _, line := range [...]*list.List{&l.all[l.turn].heard, &l.all[l.turn].silent} {
			if line.Len() > 0 {
				return line.Back().Value.(*countedConn)
			}
		}
	}
}

// leastPromising returns the oldest connection of the longer line of the fullest lane. If it were always a silent one, then
// unauthenticated clients who send a greeting would leave a new client no time to send its own.
func (l *lanes) leastPromising() *countedConn {
	fullest := &l.all[0]
	for i := range l.all {
		if l.all[i].len() > fullest.len() {
			fullest = &l.all[i]
		}
	}
	for fullest.silent.Len() > fullest.heard.Len() {
		if c := oldest(&fullest.silent); !l.peek(c) {
			return c
		}
	}
	return oldest(&fullest.heard)
}

func (l *lanes) peekAtAll() {
	for i := range l.all {
		for e := l.all[i].silent.Front(); e != nil; {
			c := e.Value.(*countedConn)
			e = e.Next()
			l.peek(c)
		}
	}
}

// peek moves a silent connection to the other line if its greeting has come, and reports whether it has.
func (l *lanes) peek(c *countedConn) bool {
	if n := peekInput(c.socket, l.peeked[:]); n < len(l.peeked) && !isGreeting(l.peeked[:n]) {
		return false
	}
	c.lane.remove(c)
	c.inLine = c.lane.heard.PushBack(c)
	return true
}

// isGreeting reports whether input has a whole TLS record, or the empty line that ends HTTP's headers and is in gRPC's preface.
func isGreeting(input []byte) bool {
	const tlsHandshake, tlsHeaderBytes = 22, 5
	if len(input) > tlsHeaderBytes && input[0] == tlsHandshake {
		return len(input) >= tlsHeaderBytes+int(binary.BigEndian.Uint16(input[3:]))
	}
	return bytes.Contains(input, []byte("\n\r\n")) || bytes.Contains(input, []byte("\n\n"))
}
