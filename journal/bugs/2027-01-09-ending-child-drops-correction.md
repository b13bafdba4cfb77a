# An instance that an earlier input ends loses an operator's correction

**Found by.** The independent check of the core at `41c8fb7b`.

**How it showed.** A suspended child had a queued result, and an operator corrected a variable. The result ended the child, whose parent went on with the old value.

**Cause.** The correction was to be restored in its turn, which came after the end.

**Fix.** An instance restores the [early writes](../2027-01-09-early-writes.md) that are left just before it ends.

**Test.** `TestAChildThatAnEarlierResultEndsReturnsWhatWasSetSince` in `internal/shard/out_of_order_writes_test.go`.

**Cost.** None.
