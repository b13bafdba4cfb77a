package catalog

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// canvassFor is how long the members have to answer a canvass, and to exchange the changes that some of them lack.
const canvassFor = 2 * time.Second

// A canvass finds out whether all members have the same changes as this node, and the news of the loss on disk; see
// lost_changes.go.
type canvass struct {
	nonce uint64
	// givenUp are the members whose silence is expected.
	givenUp []uint64
	// version is this node's, and answers has the latest answer of each member that has echoed the nonce since then.
	version  uint64
	answers  map[uint64]canvassAnswer
	deadline time.Duration
	done     func(silent, differing []uint64)
}

// A canvassAnswer has a member's version, and the version after which its disk says that changes are lost.
type canvassAnswer struct{ version, savedLoss uint64 }

// Canvass asks all members for their versions. It calls done with those that have not answered, and with those
// whose version still differs from this node's or that have not saved the news, which may include this node.
// It does not wait for givenUp if they seem to be down.
func (g *Gossip) Canvass(nonce uint64, givenUp []uint64, done func(silent, differing []uint64)) {
	c := &canvass{nonce: nonce | 1, givenUp: givenUp, answers: map[uint64]canvassAnswer{}, deadline: g.Runtime.Now() + canvassFor, done: done}
	g.canvasses = append(g.canvasses, c)
	g.canvassRound(c)
}

func (g *Gossip) canvassRound(c *canvass) {
	if version := g.Cache.Map().Version(); version != c.version {
		c.version = version
		clear(c.answers)
		g.Cache.expectLoss(version)
	}
	silent, differing := g.dissenters(c)
	awaited := slices.ContainsFunc(silent, func(node uint64) bool { return !slices.Contains(c.givenUp, node) || !g.Mesh.Suspect(node) })
	if !awaited && len(differing) == 0 || g.Runtime.Now() >= c.deadline {
		g.canvasses = slices.DeleteFunc(g.canvasses, func(other *canvass) bool { return other == c })
		c.done(silent, differing)
		return
	}
	for _, node := range slices.Concat(silent, differing) {
		if node == g.Self {
			continue
		}
		question := g.Cache.versionMessage()
		question.Nonce = c.nonce
		g.send(node, mesh.Immediate, question)
	}
	g.Loop.After(askEvery, func() { g.canvassRound(c) })
}

// dissenters leaves out the members that have been given up for dead and hold nothing.
func (g *Gossip) dissenters(c *canvass) (silent, differing []uint64) {
	m := g.Cache.Map()
	holders := NodesOf(m.Groups()...)
	if g.Cache.loss.saved < m.Version() {
		differing = append(differing, g.Self)
	}
	for _, member := range m.Members {
		_, holds := slices.BinarySearch(holders, member.Id)
		switch answer, answered := c.answers[member.Id]; {
		case member.Id == g.Self, member.Gone && !holds:
		case !answered:
			silent = append(silent, member.Id)
		case answer.version != m.Version(), answer.savedLoss < m.Version():
			differing = append(differing, member.Id)
		}
	}
	return silent, differing
}
