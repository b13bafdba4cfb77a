# A model that the token could list but not read stopped all inbound connectors

**Found by** the independent check of the connectors at 5e338119.

**How it showed.** With `monitor` beside `read:PROCESS`, webhooks answered 503. 41c8fb7b served them.

**Cause.** The inventory listed every process to a monitor, and one file that was not found failed the whole read.

**Fix.** The inventory lists only what its caller may read. The first attempt, 434aa7a2, took a file that was not found for one without connectors. It was dropped, because a passing NOT_FOUND would then have committed records that the file wants.

**Test.** `TestAMonitorsInventoryHasOnlyWhatItMayRead`.

**Cost.** None.
