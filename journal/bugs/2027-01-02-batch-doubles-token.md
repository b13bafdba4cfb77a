# A batch modification doubled a token that was already terminating

**How it showed.** A batch moved a user task with a canceling listener to a job. A second batch with the same instruction gave the instance a second job.

**Cause.** The batch counted the terminating task as active, and activated a target for it. The termination then passed over it.

**Fix.** Terminating elements are not counted, and an instance with no other source is passed over.

**Test.** `TestABatchDoesNotMoveATokenThatIsTerminating` in `internal/testing/sim/batch_operations_test.go`, which fails without the fix. The original reproduction now holds.

**Cost.** None.

**Review.** An independent review read the fix, and ran the original reproduction again, which holds.
A third moved a multi-instance subprocess that had one running and one terminating token, by a chain of two instructions. Only the running one moved (`TestABatchMovesOnlyTheRunningTokensOfAnElement`).
