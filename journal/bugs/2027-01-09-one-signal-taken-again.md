# One signal is taken by every child of a loop of calls

**Found by.** The independent check of delivery at `41c8fb7b`.

**How it showed.** One signal ended 144,829 calls in 13 s, if its thrower or the child took a buffered message, or the parent had been suspended.

**Cause.** A late wait collected every held signal since its effective time, including its own cause. Marks are kept for each instance, so a new child had none.

**Fix.** [A cause names its past](../2027-01-09-a-cause-names-its-past.md).

**Test.** `TestEachSignalEndsOneCallOfALoop` in `internal/shard/causal_history_test.go`.

**Cost.** See that entry.
