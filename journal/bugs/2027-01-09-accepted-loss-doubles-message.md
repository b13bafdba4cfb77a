# After an accepted loss, surviving journals can have one message twice

**Found by** the independent review of the proof of [accepted-loss-delivers-again](2027-01-09-accepted-loss-delivers-again.md), which does not cover it.

**Cause.** The shard of the correlation key has lost the delivery, and offers the message again. Only the taker's journal, on another shard, still shows it. The command names this risk.

**Fix.** After a loss, every shard reads its journals, and tells the losing shard which of its messages they have. If that has lost the message too, it keeps the id with its takers, and publishes a repeat only for the other processes.
Until all shards have reported, it holds back publications, and waits that could take a buffered message.

**Tests.** `TestAMessageWhoseTakerLostNothingIsNotDeliveredAgain` in `internal/testing/sim`, and `internal/shard/lost_deliveries_test.go`.

**Cost and limits.** Each loss has the journals of all instances with messages read once. The losing shard's messages wait for that, which took 1.1 s on a small cluster, and over 30 s with 200,000 instances on each of six nodes that shared three cores.
At first the wait ended after 30 s, and the independent check of this fix then saw 15 doubles. A shard that is still reading now prolongs it. For one that is down, see [accepted-loss-delivers-again](2027-01-09-accepted-loss-delivers-again.md).

**A regression.** Seed 17 of `TestSeedsWithFences` listed deliveries twice, because a report came before the shard had logged its loss. Such a report is now sent again.

**Open up to cluster version 3, and a failed attempt.** If the taker's shard stays down for those 30 s, the message is delivered twice. `TestAMessageWhoseTakerIsDownAfterALossIsNotDeliveredAgain` was expected to fail.
"Try to hold messages for as long as any shard is down after a loss" (b69aaa46) removed the bound. That ended the double, and failed `TestAShardThatHasLostWritesWaitsForTheOthersOnlyForAWhile`:
any shard that is down then stops the losing shard's messages without end, even one that never took any. [No rule avoids both](2027-01-09-slow-recall-doubles-message.md#the-proof-for-the-rest).
It was reverted, because the contract wants safety without a request's hearing from every shard, and the operator has accepted this very risk. That is a choice, since the contract's order also puts safety before time.

**Mended.** Under cluster version 4 [the wait has no deadline](../2027-01-10-no-timeout-on-safety.md), and `millrace status` names the shards that it is for. What remains is a delay, [accepted-loss-holds-messages](2027-01-09-slow-recall-doubles-message.md). `TestAMessageWhoseTakerIsDownAfterALossIsNotDeliveredAgain` in `internal/shard` shows it.
