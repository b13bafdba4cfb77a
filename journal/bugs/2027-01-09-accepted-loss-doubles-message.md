# After an accepted loss, surviving journals can have one message twice

**Found by** the independent review of the proof of [accepted-loss-delivers-again](2027-01-09-accepted-loss-delivers-again.md), which does not cover it.

**Cause.** The shard of the correlation key has lost the delivery, and offers the message again. Only the taker's journal, on another shard, still shows it. The command names this risk.

**Still open.** The recovered shard could offer no message from before the loss until all other shards had searched their journals for it. That was not tried.

**Test.** `TestAMessageWhoseTakerLostNothingIsNotDeliveredAgain` in `internal/testing/sim` is expected to fail.
