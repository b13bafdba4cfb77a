# An earlier input overwrites what an operator has set since

**Found by.** The independent check of delivery at `41c8fb7b`.

**How it showed.** A queued result, message or signal won over a modification's variable, over a write through a task's key, and over a write to an instance that was created suspended.

**Cause.** Only requests to set variables were protected, only while their element lasted, and not behind an unfinished run.

**Fix.** [Early writes](../2027-01-09-early-writes.md) take their places in the backlog, whichever step made them.

**Test.** `TestAVariableEndsWithTheWriteThatWasAcknowledgedLast` in `internal/shard/out_of_order_writes_test.go`.

**Cost.** See that entry.
