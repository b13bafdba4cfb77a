# A completion behind a queued last failure is acknowledged and dropped

**Found by.** The independent check of the core at 4b37015e.

**How it showed.** A suspended instance acknowledged a job's failure without retries, and then another worker's completion. That lapsed, and the job ran again.

**Cause.** Only a completion or an error reserved the job.

**Fix.** A last failure does too, so later results get 404.

**Test.** `TestAQueuedFailureUndoesNothingThatCameAfterIt` in `internal/shard/out_of_order_writes_test.go`.

**Cost.** None.
