# A job is never handed out again after a refused result

**Found by.** The independent check of the core at 4b37015e.

**How it showed.** A result waited for its turn, a suspension overtook it, and it got 413. No poll got the job afterwards. 41c8fb7b did not have this.

**Cause.** The job stayed reserved for that result.

**Fix.** The refusal releases it. Only the request that has reserved a job can do so.

**Test.** `TestAJobIsOfferedAgainIfASuspendedInstanceRefusesItsQueuedResult` in `internal/shard/overtaken_test.go`.

**Cost.** None.
