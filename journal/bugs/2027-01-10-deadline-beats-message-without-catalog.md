# A deadline passed a sound shard while the catalog was down

**Found by** an independent check, on real nodes.

**How it showed.** After 19 minutes without the catalog, 7 to 10 of 120 instances took a deadline of 0.1 s, although their messages had long been acknowledged.

**Cause.** Each commit then waits 750 ms, so an answer takes 1.5 s. A shard counted as silent after a fixed second.

**Fix.** A leader logs the uncertainty in steps of 50 ms, and `State.ForAnswer` adds it twice to each of the three timeouts for another shard's answer. `maxStall` bounds a wait for one commit, and stays.

**Cost.** While the catalog is down, a timer waits up to 1.5 s longer for a shard that really is silent. A shard goes by its own uncertainty, so one that alone is cut off from the catalog's time gets no more than others.

**Test.** `TestADeadlineWaitsForAShardThatAnOutageOfTheCatalogHasSlowed` in `internal/testing/sim`. It needs a link of 300 ms, because the simulation has none of the delays that made up the rest on real nodes.
