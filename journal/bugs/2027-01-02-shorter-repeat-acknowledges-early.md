# After `recover`, a message that a repeated offer left out could be acknowledged early

**How it showed.** In a review of [forgotten-run-delays-ack](2027-01-02-forgotten-run-delays-ack.md), whose fix caused it. A publication was acknowledged before the signal wait that it led to was in place. The loss was on a shard that had nothing to do with it.

**Cause.** An offer that is repeated after a loss carries a shorter run if another wait has come to the mailbox since. The instance may have taken the whole run with the first copy, but only the messages of the repeat waited for its confirmation.

**Fix.** The repeat is awaited for all the messages of the offer that it replaces, and its confirmation releases them (`awaitOffer` and `onOfferConfirmed` in `internal/shard/message_barrier.go`).

**Test.** `TestAMessageThatARepeatedOfferLeavesOutIsAcknowledgedWithTheRestOfItsRun` in `internal/shard/loss_repair_test.go` fails without either part.

**Cost.** None without a loss. After one, the confirmation of such a repeat reads the messages that it left out.

**Review.** The test fails if the repeat is awaited only for its own run. By reading, nothing changes without a loss, because no offer is replaced then.
The scan at the confirmation can name one message beyond the run, which is harmless: the leader checks that a barrier has ended before it answers. No flaw was found.
