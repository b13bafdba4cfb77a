# A returned copy of an output collection triggers a condition

**Found by.** The independent check of the core at 4b37015e.

**How it showed.** A non-interrupting event on the collection happened again whenever a child returned its variables.

**Cause.** The copy was compared with the stand-in variable of the multi-instance, which nothing reads.

**Fix.** A write to that is no change.

**Test.** `TestOnlyAnItemsResultChangesAnOutputCollection` in `internal/process/late_writes_test.go`.

**Cost.** None.
