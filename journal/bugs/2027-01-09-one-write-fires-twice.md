# A condition that became true once has two events

**Found by.** The independent check of the core at 7f921593. It is a regression from 41c8fb7b.

**How it showed.** The run that a resumption continued opened a non-interrupting conditional wait, and found a later write's value. The turn of that write, or a queued result, triggered it again.

**Cause.** That run sees all the writes of the suspension, but nothing recorded that it had had their event.

**Fix.** It leaves a non-interrupting event to the turn of the write that causes it.

**Test.** `TestASuspensionOfAFamilyLeavesTheSameJobs` in `internal/shard/suspended_call_tree_test.go`.

**Cost.** None.
