# A batch resumes a parent, whose deadline passes its child's result

**Found by.** The independent check of delivery at `41c8fb7b`.

**How it showed.** One batch resumed 3,000 parents and their children. Every parent took its overdue deadline, although its child had acknowledged a result in time.

**Cause.** A batch goes by age, so the parent's timer fired while the child was still suspended.

**Fix.** A resumption brings the turns of the children in its family forward, ahead of all that family's inputs. Each is still judged by the filter.

**Test.** `TestABatchResumesTheMembersOfAFamilyTogether` in `internal/shard/preemption_test.go`.

**Cost.** Each such child is loaded once more. Two separate batches are still not ordered.
