# A queued failure undoes the retries that were set after it

**Found by.** The independent check of the core at 4b37015e.

**How it showed.** An operator gave a job five retries during a suspension, and it had none after the resumption.

**Cause.** Only variables were [early writes](../2027-01-09-early-writes.md).

**Fix.** Retries are too.

**Test.** `TestAQueuedFailureUndoesNothingThatCameAfterIt` in `internal/shard/out_of_order_writes_test.go`.

**Cost.** None.
