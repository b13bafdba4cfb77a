package view

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

func TestTheFeedKeepsTheEventsOfAnInstanceThatOutlivesTheRetention(t *testing.T) {
	f := newFixture(t)
	started := f.startOrders(3)
	for range 5 {
		f.pass(retention)
	}
	require.Equal(t, f.shard.LastChange(), f.shard.TrimmedChange())
	got := consumer{}
	want := consumer{}
	got.drain(f, beginning())
	f.journals(want, started)
	require.Len(t, want, 3)
	require.Equal(t, want, got)
}

// Commits hold several instances, of which some end at once and some never. Readers stop anywhere, also inside a commit.
func TestAReaderGetsEachKeptJournalOnceAndIsToldOfAnyOther(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		f := newFixture(t)
		type reader struct {
			consumer
			page    *api.Feed
			wasTold bool
		}
		readers := []*reader{}
		read := func(r *reader, limit int) {
			r.page = f.feed(&api.ReadFeed{Cursor: r.page.Next, Limit: uint32(limit), AcceptLoss: true}).GetFeed()
			r.wasTold = r.wasTold || r.page.Lost
			for _, step := range r.page.Steps {
				r.consumer[step.InstanceKey] = append(r.consumer[step.InstanceKey], step.Events...)
			}
		}
		var all []uint64
		ever := consumer{}
		for range 12 {
			readers = append(readers, &reader{consumer: consumer{}, page: &api.Feed{Next: beginning()}})
			var starts []*record.Command
			for range 1 + random.IntN(5) {
				starts = append(starts, f.startCommand(order, "", ""))
			}
			f.commit(starts...)
			for _, c := range f.shard.AppendChanges(nil, f.shard.LastChange()) {
				all = append(all, c.Instance)
			}
			for _, key := range all {
				if random.IntN(4) == 0 && f.shard.Active(key) {
					f.cancel(key)
				}
			}
			f.journals(ever, all)
			for _, r := range readers {
				read(r, 1+random.IntN(20))
			}
			f.pass(random.Int64N(retention))
		}
		kept := consumer{}
		f.journals(kept, all)
		for _, r := range readers {
			for read(r, 1000); !r.page.CaughtUp; {
				read(r, 1000)
			}
			for key, journal := range ever {
				if kept[key] != nil || !r.wasTold {
					require.Equal(t, journal, r.consumer[key], "seed %d", seed)
				}
			}
		}

		for _, key := range all {
			if f.shard.Active(key) {
				f.cancel(key)
			}
		}
		for range 8 {
			f.pass(4 * retention)
		}
		require.Equal(t, f.shard.LastChange(), f.shard.DeletedThrough(1), "the change log has rows left")
	}
}

func TestTheExpiryOfWhatAReaderHasReadIsNoLoss(t *testing.T) {
	f := newFixture(t)
	for _, key := range f.startOrders(3) {
		f.cancel(key)
	}
	reader := &api.ReadFeed{Cursor: beginning()}
	f.lines(reader)
	for range 4 {
		f.pass(retention)
		f.startOrders(1)
	}
	require.Equal(t, 4, strings.Count(fmt.Sprint(f.lines(reader)), "INSTANCE_STARTED"))
	require.Equal(t, api.Code_INVALID_STATE, f.feed(&api.ReadFeed{Cursor: beginning(), Limit: 1}).Code)
}

func TestTheChangesThatASplitGivesAwayAreNoLoss(t *testing.T) {
	f := newFixture(t)
	started := f.startOrders(10)
	f.keep(lowHalf)
	for range 3 {
		f.pass(retention)
	}
	kept := slices.DeleteFunc(started, func(key uint64) bool { return !lowHalf.Contains(keys.Slot(key)) })
	require.Less(t, len(kept), 10)
	require.Equal(t, len(kept), strings.Count(fmt.Sprint(f.lines(&api.ReadFeed{Cursor: beginning()})), "INSTANCE_STARTED"))
}
