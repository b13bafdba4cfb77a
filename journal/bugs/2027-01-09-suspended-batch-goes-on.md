# suspended-batch-goes-on: queued turns ignored a suspension

**Found by.** The independent check of the views and batch operations at `41c8fb7b`.

**How it showed.** A batch operation cancelled or migrated instances up to 1.8 s after its suspension had been acknowledged.

**Cause.** An instance in the middle of a run gets its turn as a queued input. Taking that looked only at whether the operation had ended.

**Fix.** A turn that comes up during a suspension is put by in a row of its own, and the first slices after the resumption give it again. So the instance is neither held up nor skipped.

**Test.** `TestAQueuedTurnWaitsWhileItsOperationIsSuspended` in `internal/view`.

**Cost.** The table of turns has a second kind of row.
