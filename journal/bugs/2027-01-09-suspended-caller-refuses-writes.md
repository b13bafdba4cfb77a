# A suspended caller refuses writes

**Found by.** The independent check of the fixes at 4bac5c8d. Earlier builds did not have it.

**How it showed.** With nothing queued, a suspended instance that waited for a child answered 413 once its writes added up to 4 MB.

**Cause.** Any open call made a write an early one.

**Fix.** Only a child with earlier work or inputs does.

**Test.** `TestTheWritesToASuspendedCallerDoNotAddUp` in `internal/shard/out_of_order_writes_test.go`.

**Cost.** With over 15 members below it, an instance still keeps all its writes.
