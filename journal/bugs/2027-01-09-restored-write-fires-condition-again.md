# A resumption replays writes, and a condition fires twice

**Found by.** The independent check of the core at `41c8fb7b`.

**How it showed.** After two writes during a suspension, the resumption wrote both values again, and a non-interrupting condition ran its path twice.

**Cause.** Each queued copy restored its value although only the later write had changed it.

**Fix.** [An early write](../2027-01-09-early-writes.md) leaves a variable alone that has the value of a later one.

**Test.** `TestAResumptionDoesNotWriteWhatNoEarlierInputHasChanged` in `internal/shard/out_of_order_writes_test.go`.

**Cost.** None.
