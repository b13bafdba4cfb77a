# The path of a write's first event prevents its second

**Found by.** The independent check of the core at 7f921593. It is a regression from 41c8fb7b.

**How it showed.** Two event subprocesses watched one flag, and the first reset it. If the flag was set behind a queued input, the second never started.

**Cause.** Each event was an input with a run of its own.

**Fix.** The restoring of a write and all its checks are one step, as they are without a suspension.

**Test.** `TestASuspensionOfAFamilyLeavesTheSameJobs` in `internal/shard/suspended_call_tree_test.go`.

**Cost.** Beyond 1,024 events of one write, the rest have a later turn.
