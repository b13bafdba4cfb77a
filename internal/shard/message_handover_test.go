package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// Two instances of p wait, and one moves to q. Before the correlation buffer hears of that, the other takes a message,
// whose publication is acknowledged on the ack of the attempt. The message is new to q, so a cancellation must not
// overtake it.
func TestAMigratedInstanceTakesAMessageThatWasAcknowledgedBeforeItsHandOver(t *testing.T) {
	const closing, opening, answer = 0, 1, 2
	for name, order := range map[string][]int{
		"the answer comes first":  {answer, closing, opening},
		"the closing comes first": {closing, opening, answer},
		"the opening comes first": {opening, closing, opening, answer},
	} {
		t.Run(name, func(t *testing.T) {
			c := newDayLongCluster(t)
			for _, id := range []string{"p", "q"} {
				c.deploy(id, "take: receiveTask; message item k2\nwork: serviceTask; job work\nstart -> take -> work")
			}
			stays := c.must("stays", "k1", start("p", "", nil))
			c.now++
			moves := c.must("moves", "k3", start("p", "", nil))
			c.settle()
			c.must("migrate", "", c.migrationTo("q", moves, "take"))
			sent := c.publishMany("m", 1, hour)
			buffer := c.home(sent[0])
			ack := c.deliver(buffer.outbox()[0])
			require.False(t, buffer.BarrierIsPending(sent[0], ack.Confirmations...), "the publication is acknowledged")

			updates := []*record.Envelope{closing: c.home(moves).outbox()[0], opening: c.home(moves).outbox()[1], answer: c.home(stays).outbox()[0]}
			require.Equal(t, "q", updates[closing].Wait.SuccessorProcessId)
			for _, n := range order {
				c.commit(c.home(updates[n].Wait.Subscription.Instance), c.deliver(updates[n]))
			}
			c.now++
			c.must("cancel", "", cancel(moves))
			c.settle()
			require.Equal(t, sent, c.messagesTakenBy(stays))
			require.Equal(t, sent, c.messagesTakenBy(moves))
			c.mustLeaveNothing()
		})
	}
}
