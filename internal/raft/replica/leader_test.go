package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

// answers records what each caller was told.
type answers map[string]wire.Reply_Status

func (a answers) of(caller string) Reply {
	return func(reply *wire.Reply) { a[caller] = reply.Status }
}

func proposeNext(q *proposalQueue, index uint64) int {
	commands := len(q.batch[0].commands)
	q.onProposed(index, Stamp{}, 0, 0)
	return commands
}

var cheap = flow.Ticket{Flow: flow.Own, Cost: 1}

func TestOnlyProposedCommandsAreInDoubtWhenTheLeadIsLost(t *testing.T) {
	got := answers{}
	q := newProposalQueue(nil)
	q.add(cheap, []byte("a"), got.of("proposed"), 0)
	q.stampBatch(Stamp{Earliest: 100, Latest: 100}, 0)
	proposeNext(&q, 7)
	q.add(cheap, []byte("b"), got.of("queued"), 0)
	q.onLeadLost()
	require.Equal(t, answers{"proposed": wire.Reply_IN_DOUBT, "queued": wire.Reply_NOT_LEADER}, got)
}

func TestStuckCommandsAreRefusedAndThoseInFlightAreKept(t *testing.T) {
	got := answers{}
	q := newProposalQueue(nil)
	q.add(cheap, []byte("a"), got.of("proposed"), 0)
	q.stampBatch(Stamp{Earliest: 100, Latest: 100}, 0)
	proposeNext(&q, 7)
	q.add(cheap, []byte("b"), got.of("queued"), 0)
	for range stuckTicks {
		q.tick(0, 0, refuse)
	}
	require.Empty(t, got)
	q.tick(0, 0, refuse)
	require.Equal(t, answers{"queued": wire.Reply_NOT_LEADER}, got)
	require.Empty(t, q.onCommitted(6).replies)
	require.Len(t, q.onCommitted(7).replies, 1)
}

func TestACommandThatArrivesDuringTheClockWaitGetsALaterStamp(t *testing.T) {
	q := newProposalQueue(nil)
	q.add(cheap, []byte("early"), nil, 0)
	_, uncertainty := q.stampBatch(Stamp{Earliest: 100, Latest: 120}, 0)
	require.EqualValues(t, 20, uncertainty)

	q.add(cheap, []byte("late"), nil, 0)
	at, uncertainty := q.stampBatch(Stamp{Earliest: 120, Latest: 140}, 0)
	require.Equal(t, Stamp{Earliest: 120, Latest: 120}, at)
	require.Zero(t, uncertainty)
	require.Equal(t, 1, proposeNext(&q, 1), "the late command may have been sent after 120")

	at, _ = q.stampBatch(Stamp{Earliest: 120, Latest: 140}, 0)
	require.Equal(t, Stamp{Earliest: 120, Latest: 140}, at)
}

func TestLongWaitsForTheClocksOverlap(t *testing.T) {
	q := newProposalQueue(nil)
	q.add(cheap, []byte("early"), nil, 0)
	q.stampBatch(Stamp{Earliest: 0, Latest: 1000}, 0)
	q.add(cheap, []byte("late"), nil, 200*time.Millisecond)
	q.stampBatch(Stamp{Earliest: 200, Latest: 1200}, 200*time.Millisecond)
	require.Equal(t, 1, proposeNext(&q, 1))

	at, uncertainty := q.stampBatch(Stamp{Earliest: 1000, Latest: 2000}, time.Second)
	require.Equal(t, Stamp{Earliest: 1000, Latest: 1200}, at)
	require.EqualValues(t, 200, uncertainty)
}

func TestAnEntryIsPresentOnceItsUncertaintyAndThatOfAllBeforeItHasPassed(t *testing.T) {
	const ms = time.Millisecond
	q := newProposalQueue(nil)
	for i, at := range []Stamp{{Earliest: 100, Latest: 101}, {Earliest: 101, Latest: 106}, {Earliest: 102, Latest: 104}} {
		q.add(cheap, []byte("a"), nil, 0)
		q.stampBatch(at, 0)
		q.onProposed(uint64(i+1), at, time.Duration(i)*ms, time.Duration(at.Latest-at.Earliest)*ms)
	}
	for i, want := range []time.Duration{ms, 6 * ms, 6 * ms} {
		_, ends := q.lastStamp(uint64(i + 1))
		require.Equal(t, want, ends)
	}
}

func TestALargeBatchBecomesSeveralEntries(t *testing.T) {
	q := newProposalQueue(nil)
	for _, size := range []int{maxEntryBytes / 2, maxEntryBytes / 2, maxEntryBytes + 1, 1} {
		q.add(cheap, make([]byte, size), nil, 0)
	}
	q.stampBatch(Stamp{}, 0)
	require.Equal(t, []int{2, 1, 1}, []int{proposeNext(&q, 1), proposeNext(&q, 2), proposeNext(&q, 3)})
	require.False(t, q.ready())
	require.Panics(t, func() { q.onCommitted(2) }, "entry 1 was passed over")
}

func TestAReadWaitsForItsOwnConfirmationAndForItsEntries(t *testing.T) {
	var earlier, q readQueue
	stale := earlier.beginBatch(4)
	q.add(new(wire.Call), nil)
	context := q.beginBatch(5)
	ready := func(handed uint64) bool {
		_, ok := q.takeReady(handed)
		return ok
	}
	q.onConfirmed(5, raft.ReadState{Index: 8, RequestCtx: stale})
	require.False(t, ready(100), "a batch of an earlier term had the same id")
	q.onConfirmed(5, raft.ReadState{Index: 10, RequestCtx: context})
	require.False(t, ready(9))
	require.True(t, ready(10))
	require.False(t, ready(10))
}
