# A correction of a running output collection has no effect

**Found by.** The independent check of the core at 4b37015e.

**How it showed.** An operator's write got 204 and was journalled, and the old value was propagated.

**Cause.** It went to the stand-in variable of the multi-instance, which nothing reads.

**Fix.** A request to that scope which would change the collection gets 409. A copy from inside an item is still ignored, because clients set all that they have read.

**Test.** `TestOnlyAnItemsResultChangesAnOutputCollection` in `internal/process/late_writes_test.go`.

**Cost.** None.
