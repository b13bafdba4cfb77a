# A modification hides an earlier write from a condition

**Found by.** The independent check of the core at 4b37015e.

**How it showed.** During a suspension, a variable was set to 9, and a modification then set it to 4. The event for a value above 8 never happened.

**Cause.** The check was put off until the resumption.

**Fix.** See [repair-passes-second-correction](2027-01-09-repair-passes-second-correction.md). The same rule covers a modification.

**Test.** `TestAWatchedVariableIsWrittenAtOnce` in `internal/shard/out_of_order_writes_test.go`.

**Cost.** None.
