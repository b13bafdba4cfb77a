# A shard that went on with one replica delivered messages twice

**Found by** the independent check of the fixes for accepted losses, on real processes. 954f2048 has it too.

**How it showed.** After `millrace recover --gone 3,5 --accept-data-loss`, 17 of 120 messages were twice in one journal. All other shards were up, and nobody had repeated anything.

**Cause.** The losing shard [holds its messages back](2027-01-09-accepted-loss-doubles-message.md) for as long as the record of its loss says. The order to go on alone made its own record, without that time.

**Fix.** Both orders make the record in one place.

**Test.** `TestAShardThatGoesOnAloneDoesNotDeliverAMessageAgain` in `internal/testing/sim`.

**Cost.** The messages of such a shard now [wait](2027-01-09-slow-recall-doubles-message.md), as the manual has said all along.
