package shardhost

import (
	"math"
	"slices"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

// targetsPerSlice is about as many small instances as one slice has the work for.
const targetsPerSlice = 250

// batchFlow has the least weight, so slices yield to requests and timers. Its source sets it apart from the sweeps.
var batchFlow = flow.ID{Class: flow.Background, Source: 1}

// A batchRunner is the leader's side of batch operations; see shard/batches/operation.go. It searches the
// view for the next instances of an operation, and logs them as a slice.
//
// Only one slice is under way at a time, however many operations are active. A request is therefore never
// behind more than one slice.
type batchRunner struct {
	leader *leaderState
	// busy is set from the beginning of a search until its slice has been applied or has failed.
	busy bool
	// last is the operation that had the last turn.
	last uint64
}

// poll begins the next slice, unless one is under way. After a failure, the leader's next tick calls it.
func (b *batchRunner) poll() {
	if b.busy {
		return
	}
	part := b.leader.Shard.NextBatch(b.last)
	if part == nil {
		b.last = 0
		return
	}
	b.busy = true
	b.last = part.Batch.Key
	slice := &record.BatchSlice{BatchKey: part.Batch.Key, Number: part.Slices}
	if part.Walked {
		b.propose(slice) // Only the unfinished instance is left.
		return
	}
	search := part.Batch.Plan.Search()
	search.From = part.Cursor
	search.Limit = targetsPerSlice
	b.leader.reads.Search(search, part.LastBlock+1, nil, func(reply *wire.Reply) {
		if reply.GetResponse().GetCode() == api.Code_TOO_LARGE {
			slice.Refusal = reply.Response.Detail
			b.propose(slice)
			return
		}
		found := reply.GetResponse().GetFound()
		if found == nil {
			b.busy = false
			return
		}
		slice.Next = found.Next
		slice.Expected = found.Total
		// An instance has one turn for all its jobs, also those that the next page would bring.
		for _, item := range slices.CompactFunc(found.Items, func(a, b *api.Item) bool { return a.Place.Key == b.Place.Key }) {
			slice.Targets = append(slice.Targets, &record.BatchTarget{Instance: item.Place.Key, StartedAt: item.Place.StartedAt, Version: item.Instance.JournalVersion})
			if item.Job != nil && found.Next.GetKey() == item.Place.Key {
				slice.Next = &api.Place{StartedAt: item.Place.StartedAt, Key: item.Place.Key, Rank: math.MaxUint64}
			}
		}
		b.propose(slice)
	})
}

func (b *batchRunner) propose(slice *record.BatchSlice) {
	b.leader.ProposeAs(flow.Ticket{Flow: batchFlow}, &record.Command{BatchSlice: slice}, func(ok bool) {
		b.busy = false
		if ok {
			b.leader.After(0, b.poll)
		}
	})
}
