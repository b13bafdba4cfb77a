# `Await` returned a suspended instance

**Found by** the independent check of the clients at 41c8fb7b.

**How it showed.** After 10 s it returned without an error.

**Cause.** It took any state but ACTIVE for an end.

**Fix.** It waits for COMPLETED or TERMINATED, and the package names `Suspended`.

**Test.** `TestAwaitOutlastsASuspension` in `client`.

**Cost.** None.
