# The feed reported an erasure as a loss

**Found by** an independent check of `7db3989f`.

**How it showed.** A new reader got 409 only 35 s after some instances had ended and been erased, under a retention of 60 s.

**Cause.** The trim took an erased instance for gone, although its tombstone still gives its first and last event.

**Fix.** An instance counts as kept while its tombstone is owed.

**Cost.** A trim looks up one more row for each instance that is gone.

**Test.** `TestTheStartOfAnErasedInstanceLastsAsLongAsItsErasure` in `internal/view`.
