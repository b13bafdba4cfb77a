# A node whose data folder was emptied neither healed nor stopped

**Found by** the independent check of replication and storage at 41c8fb7b.

**How it showed.** It logged "cannot write the log" twice a second for good, while `/healthz` stayed 200.

**Cause.** The log was tried again for ever, in a folder that no longer existed.

**Fix.** A node looks for its folder once a second, and exits if that is gone. Its next start is that of any wiped node. Making the folders again would have left it without its lock, its identity and its cache of the catalog.

**Test.** `TestANodeThatCanStoreNothingStops` in `internal/testing/sim` fails without the fix.

**Cost.** None.
