# The feed refused a valid cursor just after a recovery

**Found by** the independent check of the operator's tools at 4b37015e.

**How it showed.** For a moment after `recover --gone`, a cursor got 400 despite `acceptLoss`, and a running exporter exited.

**Cause.** The shard answered before it had logged its loss, so the cursor seemed to be ahead of it.

**Fix.** A read of the feed waits while the node's catalog has a loss of this shard that is not logged.

**Test.** `TestTheFeedWaitsUntilAnAcceptedLossIsLogged`.

**Cost.** None.
