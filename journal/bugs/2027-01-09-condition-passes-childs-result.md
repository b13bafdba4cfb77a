# A parent's conditional event passes its child's queued result

**Found by.** The independent check of the core at 7f921593. 41c8fb7b has it too.

**How it showed.** Parent and child were suspended. The child queued a result, and a write then triggered the boundary event of the call. After one batch had resumed both, the child was terminated.

**Cause.** Only the instance's own inputs counted as ahead of a repair.

**Fix.** The work and the inputs of the family's other suspended members count too. A repaired token also waits for them before it ends a child.

**Test.** `TestASuspensionOfAFamilyLeavesTheSameJobs` in `internal/shard/suspended_call_tree_test.go`.

**Cost.** Such a request loads up to 64 members.
