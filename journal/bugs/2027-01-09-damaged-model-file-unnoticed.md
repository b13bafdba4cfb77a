# A damaged file in the cache of the catalog was never repaired

**Found by** the independent check of replication and storage at 41c8fb7b.

**How it showed.** One bit flipped in a cached deployment. Every start of its process got 503 until a restart, while the node said that it was ready.

**Cause.** Nothing read those files unasked, and only a neighbour's cache or the catalog's next change could repair one.

**Fix.** A node reads eight of the changes in turn at each scrub interval. While one is damaged, it also asks its own replica of the catalog once a second. Other nodes get it from their neighbours, as before.

**Test.** `TestADamagedDeploymentIsRepairedFromTheCatalogsOwnStore` in `internal/testing/sim` fails without the fix.

**Cost.** None. `millrace_damaged_files_total` still leaves these files out.
