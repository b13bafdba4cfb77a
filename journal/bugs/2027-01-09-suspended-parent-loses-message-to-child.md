# A suspended parent's boundary event lost a message to its child's result

**Found by** the independent check of the operator's tools at 954f2048. `41c8fb7b` has it too.

**How it showed.** A call had a boundary event for the message that ended its child. With only the parent suspended, the child's result won in 22 of 60 instances on three nodes, and in all on one.

**Cause.** The result has the time of the message. Where the mailbox is on the same shard, the log's order breaks that tie, but a task of a run had no place in the log, and so came first.

**Fix.** A task has the place of the input that began its run (`internal/shard/calltrees/run.go`).

**Test.** `TestASuspendedParentTakesAMessageBeforeTheResultThatItHasCaused` in `internal/shard/resumption_test.go` fails without the fix. The test after it guards the opposite order.

**Cost.** A few bytes in the row of a family that has a run.
