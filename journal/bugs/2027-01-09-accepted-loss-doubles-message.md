# After an accepted loss, surviving journals can have one message twice

**Found by** the independent review of the proof of [accepted-loss-delivers-again](2027-01-09-accepted-loss-delivers-again.md), which does not cover it.

**Cause.** The shard of the correlation key has lost the delivery, and offers the message again. Only the taker's journal, on another shard, still shows it. The command names this risk.

**Fix.** After a loss, every shard reads its journals, and tells the losing shard which of its messages they have. If that has lost the message too, it keeps the id with its takers, and publishes a repeat only for the other processes.
Until all shards have reported, it holds back publications, and waits that could take a buffered message.

**Tests.** `TestAMessageWhoseTakerLostNothingIsNotDeliveredAgain` in `internal/testing/sim`, and `internal/shard/lost_deliveries_test.go`.

**Cost and limits.** Each loss has the journals of all instances with messages read once. The losing shard's messages wait for that, which takes a few seconds in the simulation. They wait for at most 30 s; see [accepted-loss-delivers-again](2027-01-09-accepted-loss-delivers-again.md).
