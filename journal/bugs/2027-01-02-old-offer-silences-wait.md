# After `recover`, a non-interrupting event could miss all later messages

**How it showed.** In a random run of three shards, with random models, repairs and accepted losses. A wait was open, but its mailbox did not have it, so acknowledged messages never reached it.

**Cause.** The instance's shard had lost the closing of the wait, and announced it again. An offer from before the loss then arrived, and its answer replaced the announcement in the outbox. An answer queues no wait.

**Fix.** The answer to an offer from before the latest loss carries the opening of a wait that stays open (`onOffer` in `internal/shard/message_offer.go`).

**Test.** `TestAnOfferFromBeforeALossDoesNotSilenceAWaitThatStaysOpen` in `internal/shard/loss_repair_test.go` fails without the fix.

**Cost.** Those few answers are larger.

**Review.** The test fails without the fix. Without a loss, both numbers in the new condition are zero, so the answer is as it was. Nothing was found.
