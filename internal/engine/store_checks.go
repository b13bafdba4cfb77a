package engine

import (
	"context"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// storeChecks carries the votes on a node's store of documents; see gateway/documents/admission.go.
type storeChecks struct {
	vote  func(marker uint64, answer func(api.StoreCheck_Vote))
	polls map[uint64]storePoll
}

// storePollLife is longer than anybody waits for votes.
const storePollLife = 5 * time.Second

type storePoll struct {
	awaited map[uint64]bool
	votes   chan api.StoreCheck_Vote
}

// VoteOnStores has vote called for the markers of other nodes, which until then get no answer. It must not block, and may answer
// on any goroutine, or never. VoteOnStores is safe on any goroutine.
func (e *Engine) VoteOnStores(vote func(marker uint64, answer func(api.StoreCheck_Vote))) {
	e.loop.Post(func() { e.storeChecks.vote = vote })
}

// PollStores is a documents.Peers for a node that has joined. It is safe on any goroutine.
func (e *Engine) PollStores(_ context.Context, marker uint64) (<-chan api.StoreCheck_Vote, int) {
	awaited := map[uint64]bool{}
	members := e.catalog.Map().Members
	for _, member := range members {
		if member.Id != e.self && !member.Gone {
			awaited[member.Id] = true
		}
	}
	votes := make(chan api.StoreCheck_Vote, len(awaited))
	e.loop.Post(func() {
		poll := e.rand.Uint64()
		e.storeChecks.polls[poll] = storePoll{awaited, votes}
		e.loop.After(storePollLife, func() { delete(e.storeChecks.polls, poll) })
		for _, member := range members {
			if awaited[member.Id] {
				e.sendStoreCheck(member.Id, &api.StoreCheck{Poll: poll, Marker: marker})
			}
		}
	})
	return votes, cap(votes)
}

func (e *Engine) sendStoreCheck(to uint64, check *api.StoreCheck) {
	e.mesh.Send(to, mesh.Report, mesh.Batched, &wire.Report{StoreCheck: check})
}

func (e *Engine) receiveStoreCheck(from uint64, check *api.StoreCheck) {
	c := e.storeChecks
	switch poll := c.polls[check.Poll]; {
	case check.Vote == api.StoreCheck_ASKED && c.vote != nil:
		c.vote(check.Marker, func(vote api.StoreCheck_Vote) {
			e.loop.Post(func() { e.sendStoreCheck(from, &api.StoreCheck{Poll: check.Poll, Vote: vote}) })
		})
	case check.Vote != api.StoreCheck_ASKED && poll.awaited[from]:
		delete(poll.awaited, from)
		poll.votes <- check.Vote
	}
}
