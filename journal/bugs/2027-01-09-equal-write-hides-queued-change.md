# An equal write hides a queued result's change

**Found by.** The independent check of the fixes at 695778eb. Earlier builds did not have it.

**How it showed.** A suspended instance queued a result that set `fraud`, and then the result of the task that this should interrupt. An operator also set `fraud`. The order shipped.

**Cause.** The result found its own value there, which was no change. A check took that value for the operator's.

**Fix.** An earlier input compares with the value as of its own time, and leaves its value as the one before the [early write](../2027-01-09-early-writes.md). A write that then changes nothing causes no event.

**Test.** `TestASuspensionChangesNoConditionalEvent` in `internal/shard/out_of_order_writes_test.go`.

**Cost.** None.
