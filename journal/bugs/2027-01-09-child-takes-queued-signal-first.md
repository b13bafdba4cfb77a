# A new child takes a signal before its parent

**Found by.** The independent check of the core at 7f921593. 41c8fb7b has it too.

**How it showed.** A suspended parent queued a result that leads to a call, and then a signal. After the resumption the child took the signal first and ended, and the parent's copy lapsed.

**Cause.** A queued signal and a collected one had different places in the family's queue.

**Fix.** The copies of one signal go by the ages of their members.

**Test.** `TestASuspensionOfAFamilyLeavesTheSameJobs` in `internal/shard/suspended_call_tree_test.go`.

**Cost.** None.
