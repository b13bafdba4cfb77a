# After `recover`, the answer to a forgotten run of messages could hold up a new publication

**How it showed.** In a random run of three shards with several accepted losses. A message had been taken, but the request that waited for its acknowledgement was never woken. A scripted test also found rows of messages that nothing would delete.

**Cause.** The mailbox had lost a longer run than the one that it remembered offering, and then got the answer to it. It stretched the offer over positions that went to new messages, and recorded deliveries of messages that it no longer had.

**Fix.** An answer can only shorten an awaited offer (`shortenAwaitedOffer` in `internal/shard/message_barrier.go`), and `recordDelivery` passes over a lost message.

**Test.** `TestAPublicationDoesNotWaitForAnOfferThatNeverCarriedIt` in `internal/shard/loss_repair_test.go` fails without either part.

**Cost.** None.

**Review.** The test fails without either part. Without a loss, no answer is longer than its offer, so nothing changes. One flaw was found and fixed: the answer is also longer when an offer has been repeated with a shorter run, and its last messages were then acknowledged too early; see [shorter-repeat-acknowledges-early](2027-01-02-shorter-repeat-acknowledges-early.md).
