# A restored write triggers a younger condition first

**Found by.** The independent check of the core at 7f921593. It is a regression from 41c8fb7b.

**How it showed.** A queued result opened a conditional boundary event. A later write triggered both that and an older, interrupting event subprocess. Only the younger happened.

**Cause.** The write and its queued event were two inputs, and the first checked the other waits at once.

**Fix.** The restoring of a write and all its checks are one step, as they are without a suspension.

**Test.** `TestASuspensionOfAFamilyLeavesTheSameJobs` in `internal/shard/suspended_call_tree_test.go`.

**Cost.** None.
