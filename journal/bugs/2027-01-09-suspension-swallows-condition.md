# A second write during a suspension hides the first from a condition

**Found by.** The independent check of the core at `41c8fb7b`.

**How it showed.** A variable was set to 9 and then to 4 on a suspended instance. The event for a value above 8 never happened.

**Cause.** The first write's check was put off until the resumption, and the second write was taken ahead of it.

**Fix.** A watched write is queued behind a check that is owed, as it is behind an input. The variables of a modification are still written at once.

**Test.** `TestAConditionIsCheckedForEachWriteOfASuspension` in `internal/shard/early_writes_test.go`.

**Cost.** None.
