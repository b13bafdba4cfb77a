package shard

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// An awaited is a reply barrier for which a result has named the one envelope, with the ack that would settle that.
type awaited struct {
	hold         uint64
	confirmation *record.Confirmation
}

// checkAwaits runs after every commit of every test. A leader releases a reply on the strength of Result.Awaits
// alone, so the rows must say the same for as long as no effect names the reply barrier.
func (r *replica) checkAwaits(results []Result, effects *Effects) {
	const checked = 4
	for _, result := range results[max(0, len(results)-checked):] {
		if result.Awaits != 0 {
			sent := effects.Envelopes[slices.IndexFunc(effects.Envelopes, func(sent Outgoing) bool { return sent.Serial == result.Awaits })]
			position := rows.Parse[record.Envelope](sent.Encoded).DeliveryAttempt.GetPosition()
			r.awaited = append(r.awaited, awaited{result.Barrier, sent.Confirmation(&record.Ack{TookThrough: position})})
		}
	}
	r.awaited = slices.DeleteFunc(r.awaited[max(0, len(r.awaited)-checked):], func(a awaited) bool {
		return slices.Contains(effects.Changed, a.hold) || slices.Contains(effects.Released, a.hold)
	})
	for _, a := range r.awaited {
		require.True(r.t, r.BarrierIsPending(a.hold), "the hold %#x has ended unannounced", a.hold)
		require.False(r.t, r.BarrierIsPending(a.hold, a.confirmation), "the hold %#x waits for more than its one envelope", a.hold)
	}
}

func TestAPublicationThatAMigrationGivesASecondTakerAwaitsMoreThanItsOffer(t *testing.T) {
	c := newDayLongCluster(t)
	for _, id := range []string{"p", "q"} {
		c.deploy(id, "wait: receiveTask; message item k2\nstart -> wait")
	}
	c.must("first", "k1", start("p", "", nil))
	second := c.must("second", "k1", start("p", "", nil))
	c.settle()
	c.publishMany("m", 1, hour)
	buffer := c.shards[1]
	require.Len(t, buffer.awaited, 1)
	attempt := buffer.awaited[0]

	c.must("migrate", "", c.migrationTo("q", second, "wait"))
	c.deliver(c.shards[0].outbox()[0])
	require.True(t, buffer.BarrierIsPending(attempt.hold, attempt.confirmation))
	require.Empty(t, buffer.awaited)
}
