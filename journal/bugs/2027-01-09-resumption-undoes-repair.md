# A resumption writes an earlier value over a later repair

**Found by.** The independent check of delivery at `41c8fb7b`.

**How it showed.** An operator set a variable, and then corrected it by a modification or had a script add to it. After the resumption it had the first value again.

**Cause.** The queued copy of the first request restored every value that differed.

**Fix.** [Early writes](../2027-01-09-early-writes.md) take their places in the backlog, whichever step made them.

**Test.** `TestAVariableEndsWithTheWriteThatWasAcknowledgedLast` in `internal/shard/out_of_order_writes_test.go`.

**Cost.** See that entry.
