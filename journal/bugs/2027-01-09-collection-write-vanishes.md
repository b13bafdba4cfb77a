# A correction of a running output collection has no effect

**Found by.** The independent check of the core at 4b37015e.

**How it showed.** An operator's write got 204 and was journalled, and the old value was propagated.

**Cause.** It went to the stand-in variable of the multi-instance, which nothing reads.

**Fix.** A request that would change the collection gets 409.

**Test.** `TestOnlyAnItemsResultChangesAnOutputCollection` in `internal/process/late_writes_test.go`.

**Cost.** A client that sets all the variables which it has read must leave an outdated copy of the collection out.
