package router

import (
	"cmp"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

// This is the router's part of shardhost/sender/direct_replies.go, by which a second shard answers a call to the first.

// DirectReplyLife is how long after its sending an attempt can be answered by a direct reply.
const DirectReplyLife = 500 * time.Millisecond

// A cluster of up to largestCell nodes takes no direct replies. They cost processor time, and its frames go along with those of Raft.
const largestCell = 5

// offersDirectReply reports whether a request's latest attempt may be answered by one.
func (r *Router) offersDirectReply(req *Request) bool {
	return req.TakesDirectReply && req.via != r.Self && r.ShardMap().NodeCount() > largestCell
}

// nameAttempt tells the shard that is about to get a call where a direct reply is to go.
func nameAttempt(from uint64, call *wire.Call) {
	if call.TakesDirectReply {
		// Two encoded messages, one after the other, decode as one.
		call.Body = slices.Concat(call.Body, wire.Marshal(&record.Command{Attempt: &record.Attempt{Node: cmp.Or(call.Origin, from), Id: call.Id}}))
	}
}

// Answer sends a direct reply's response to the node that waits for it, which may be this one.
func (r *Router) Answer(to *record.Attempt, response *api.Response) {
	reply := &wire.Reply{Id: to.Id, Response: response, DirectReply: true}
	if to.Node == r.Self {
		r.replyToSelf(reply)
	} else {
		r.sendReply(to.Node, reply)
	}
}
