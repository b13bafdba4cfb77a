# After `recover`, a message whose offer was repeated could expire early

**How it showed.** In a review of [lost-offer-holds-mailbox](2027-01-02-lost-offer-holds-mailbox.md). A message with an hour to live reached a suspended instance, had to wait in its inbox, and expired there at once. The loss was on a shard that had nothing to do with it.

**Cause.** An offer that was repeated after a loss left out the message's time to live.

**Fix.** The repeat reads it from the buffer (`offerAgainAfterLoss` in `internal/shard/loss_repair.go`).

**Test.** `TestAnOfferThatIsRepeatedAfterALossKeepsItsTimeToLive` in `internal/shard/loss_repair_test.go` fails without the fix.

**Cost.** At most one more row is read for each repeated offer.

**Review.** The test fails without the fix, and the code runs only after a loss. From reading alone: if the offered message has left its position in the buffer, as after a second renewal, the repeat carries the time to live of the next message. That is no shorter than the zero that it carried before.
