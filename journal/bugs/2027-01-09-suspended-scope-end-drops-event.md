# A later repair ends the scope of a queued event

**Found by.** The independent check of the fixes at 4bac5c8d. Earlier builds did not have it.

**How it showed.** Behind a queued input, a write made a boundary condition true. The operator then resolved the last incident in that subprocess, and the event never happened.

**Cause.** The repair went before the queue, and closed the wait.

**Fix.** A scope that is about to end ahead of the backlog takes the queued events of its waits first.

**Test.** `TestASuspensionChangesNoConditionalEvent` in `internal/shard/out_of_order_writes_test.go`.

**Cost.** None.
