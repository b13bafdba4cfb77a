# A job stream stalled after a suspension

**Found by** the independent check of the clients at 41c8fb7b.

**How it showed.** A worker that had completed 512 jobs of suspended instances got no others.

**Cause.** A queued result leaves its wait open, so the job counted as unfinished.

**Fix.** A suspended instance's jobs do not count.

**Test.** Since cluster version 4, a suspended instance takes the result at once, and that fix is gone. `TestASuspendedInstanceShowsNoWaitForAJobThatIsCompleted` in `internal/shard` guards the cause.

**Cost.** A worker that still has such jobs may be sent as many more.
