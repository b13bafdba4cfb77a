# A second write during a suspension hides the first from a condition

**Found by.** The independent check of the core at `41c8fb7b`.

**How it showed.** A variable was set to 9 and then to 4 on a suspended instance. The event for a value above 8 never happened.

**Cause.** The first write's check was put off until the resumption, and the second write was taken ahead of it.

**Fix.** Each write is checked at once, and only its event waits. Queueing the write itself was tried first, and let [later repairs pass it](2027-01-09-repair-passes-second-correction.md).

**Test.** `TestAConditionIsCheckedForEachWriteOfASuspension` in `internal/shard/out_of_order_writes_test.go`.

**Cost.** None.
