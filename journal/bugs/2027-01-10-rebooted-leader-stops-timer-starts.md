# A rebooted machine took its leads back, and fired no timer start event

**Found by** an independent check, on real nodes.

**How it showed.** With `--trust-state-dir` and the catalog down, a machine rebooted. Then 4 or 5 of 24 timer start events started nothing until the catalog was back.

**Cause.** The node could not verify its cache of the catalog, and so postponed every timer start. Nothing kept it from leading.

**Fix.** After 4 s of leading with such a cache, a replica counts as impaired until the cache is verified. It passes the lead on, and does not get it back.

**Rejected.** Leading only after the verification. Without the catalog that needs a read from a shard, so a cluster that restarts whole would have no leader.

**Cost.** Those timer starts are 4 s late once. Starts through that node are still refused, since it cannot know what is deployed.

**Test.** `TestAMachineThatRebootsWithoutTheCatalogStopsNoTimerStartEvent` in `internal/testing/sim`.
