package catalog

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// versionPollTimeout is how long the members have to answer a version poll, and to exchange the changes that some of them lack.
const versionPollTimeout = 2 * time.Second

// A versionPoll finds out whether all members have the same changes as this node, and the news of the loss on disk; see
// lost_changes.go.
type versionPoll struct {
	nonce uint64
	// givenUp are the members whose silence is expected.
	givenUp []uint64
	// version is this node's, and answers has the latest answer of each member that has echoed the nonce since then.
	version  uint64
	answers  map[uint64]versionPollAnswer
	deadline time.Duration
	done     func(silent, differing []uint64)
}

// A versionPollAnswer has a member's version, and the version after which its disk says that changes are lost.
type versionPollAnswer struct{ version, savedLoss uint64 }

// PollVersions asks all members for their versions. It calls done with those that have not answered, and with those
// whose version still differs from this node's or that have not saved the news, which may include this node.
// It does not wait for givenUp if they seem to be down.
func (g *Gossip) PollVersions(nonce uint64, givenUp []uint64, done func(silent, differing []uint64)) {
	c := &versionPoll{nonce: nonce | 1, givenUp: givenUp, answers: map[uint64]versionPollAnswer{}, deadline: g.Runtime.Now() + versionPollTimeout, done: done}
	g.versionPolls = append(g.versionPolls, c)
	g.versionPollRound(c)
}

func (g *Gossip) versionPollRound(c *versionPoll) {
	if version := g.Cache.Map().Version(); version != c.version {
		c.version = version
		clear(c.answers)
		g.Cache.expectLoss(version)
	}
	silent, differing := g.dissenters(c)
	awaited := slices.ContainsFunc(silent, func(node uint64) bool { return !slices.Contains(c.givenUp, node) || !g.Mesh.Suspect(node) })
	if !awaited && len(differing) == 0 || g.Runtime.Now() >= c.deadline {
		g.versionPolls = slices.DeleteFunc(g.versionPolls, func(other *versionPoll) bool { return other == c })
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
	g.Loop.After(askEvery, func() { g.versionPollRound(c) })
}

// dissenters leaves out the members that have been given up for dead and hold nothing.
func (g *Gossip) dissenters(c *versionPoll) (silent, differing []uint64) {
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
