package tcp

import (
	"errors"
	"hash/crc32"
	"time"

	"github.com/millrace-io/millrace/internal/platform/nap"
)

// Introductions.
//
// The problem: an address can lead to another node for a while, as when pods swap their IP addresses and DNS is out of
// date. That node acknowledges every frame, so the connection looks sound for ever.
//
// The invariant: a connection is kept only if both ends have given the same name for the end that accepted it.
//
// The dialer names the address that it dialed, and the acceptor the one that it advertises. Until they agree, the
// connection is used only for want of a better one, and its dialer soon replaces it. It does carry frames meanwhile,
// since each frame names its receiver. That lets a node greet a seed under another name than the seed advertises, and a
// node of a release without introductions.

// introduceWithin is how long a dialer keeps a connection that is not known to lead to the right node.
const introduceWithin = ackTimeout

var errOtherNode = errors.New("whatever answers there has not said that it advertises this address")

// A name is the hash of an address. It is never zero.
type name uint32

func nameOf(address string) name { return name(max(1, crc32.Checksum([]byte(address), castagnoli))) }

// onIntroduced implements progress.
func (c *connection) onIntroduced(acceptor name) { c.introduced.Store(acceptor == c.acceptor) }

// needsReplacing reports whether this end is to replace the connection before it sends more. A frame that is arriving puts that off.
func (c *connection) needsReplacing() bool {
	return !c.introduced.Load() && !c.dialedAt.IsZero() && time.Since(c.dialedAt) > introduceWithin && !c.midFrame.Load()
}

// retire closes a doubtful connection once all that it has taken has arrived, and reports whether the connection has ended.
func (c *connection) retire() bool {
	for c.needsReplacing() {
		if _, underWay := c.outcome(); !underWay || !nap.For(c.ctx, minBackoff) {
			c.fail(errOtherNode)
			return true
		}
	}
	return false
}

// rank orders the connections to one address. Frames take the newest of the highest rank.
func (c *connection) rank() int {
	switch {
	case !c.introduced.Load():
		return 0
	case !c.preferred:
		return 1
	default:
		return 2
	}
}
