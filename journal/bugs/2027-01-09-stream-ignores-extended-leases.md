# A job stream ignored extended leases

**Found by** the independent check of the clients at 41c8fb7b.

**How it showed.** A worker that extended its leases was sent the whole backlog.

**Cause.** A job counted as finished when its first lease ended.

**Fix.** The window adds the extension that the instance's wait shows.

**Test.** `TestASampleFollowsTheExtensionOfItsLease` in `internal/gateway/zeebe`.

**Cost.** None.
