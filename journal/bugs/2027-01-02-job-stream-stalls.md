# A job stream stopped although its worker held no job

**How it showed.** A streaming worker failed each job with a back-off and unchanged retries. It got 518 of 1,000 jobs, and then none for the length of its lease.

**Cause.** The stream took a job for unfinished as long as its retries were the same.

**Fix.** A job counts only while it is leased to that stream.

**Test.** `TestAStreamLeasesNoMoreThanItsWorkerFinishes` in `internal/gateway/zeebe` has a new last step, which fails without the fix. The original reproduction holds.

**Cost.** A lease takes 8 more bytes, and a poll and a wait have one more field.

**Review.** An independent review found that the stream still stopped once another worker had got the failed jobs, and a third that going by the worker's name left the same stall among workers of one name.
Each stream now puts a random number on its leases and counts only those. The test has a step for each case.
On real nodes, a stream whose jobs had all gone to a namesake got no more before this, and goes on now.
A fourth ran three stuck streams of one name on real nodes. Each stopped at 512 jobs, also after its leases were renewed and after a node was killed. Only the stream whose jobs had failed, or lost their leases, got more.
