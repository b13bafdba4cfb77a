# A job stream stopped although its worker held no job

**How it showed.** A streaming worker failed each job with a back-off and unchanged retries. It got 518 of 1,000 jobs, and then none for the length of its lease.

**Cause.** The stream took a job for unfinished as long as its retries were the same.

**Fix.** A job counts only while it is leased.

**Test.** `TestAStreamLeasesNoMoreThanItsWorkerFinishes` in `internal/gateway/zeebe` has a new last step, which fails without the fix. The original reproduction holds.

**Cost.** None.

**Review.** A second person found that the stream still stopped once another worker had got the failed jobs. It now goes by the name on the lease too, and the test has a step for that. Workers of one name are not told apart, so the stream then waits for them, at most for the length of its own lease.
