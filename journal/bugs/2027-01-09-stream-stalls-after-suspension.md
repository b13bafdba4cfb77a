# A job stream stalled after a suspension

**Found by** the independent check of the clients at 41c8fb7b.

**How it showed.** A worker that had completed 512 jobs of suspended instances got no others.

**Cause.** A queued result leaves its wait open, so the job counted as unfinished.

**Fix.** A suspended instance's jobs do not count.

**Test.** `TestAWindowFollowsExtensionsAndSuspensions` in `internal/gateway/zeebe`.

**Cost.** A worker that still has such jobs may be sent as many more.
