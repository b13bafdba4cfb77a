# After an accepted loss, surviving journals can have one message twice

**Found by** the independent review of the proof of [accepted-loss-delivers-again](2027-01-09-accepted-loss-delivers-again.md), which does not cover it.

**Cause.** The shard of the correlation key has lost the delivery, and offers the message again. Only the taker's journal, on another shard, still shows it. The command names this risk.

**Fix.** After a loss, every shard reads its journals, and tells the losing shard which of its messages they have. If that has lost the message too, it keeps the id with its takers, and publishes a repeat only for the other processes.
Until all shards have reported, it holds back publications, and waits that could take a buffered message.

**Tests.** `TestAMessageWhoseTakerLostNothingIsNotDeliveredAgain` in `internal/testing/sim`, and `internal/shard/lost_deliveries_test.go`.

**Cost and limits.** Each loss has the journals of all instances with messages read once. The losing shard's messages wait for that, which took 1.1 s on a small cluster, and over 30 s with 200,000 instances on each of six nodes that shared three cores.
At first the wait ended after 30 s, and the independent check of this fix then saw 15 doubles. A shard that is still reading now prolongs it. For one that is down, see [accepted-loss-delivers-again](2027-01-09-accepted-loss-delivers-again.md).

**A regression.** Seed 17 of `TestSeedsWithFences` listed deliveries twice, because a report came before the shard had logged its loss. Such a report is now sent again.
