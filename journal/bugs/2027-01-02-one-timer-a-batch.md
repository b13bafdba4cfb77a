# On a slow or cold node, each batch fired one timer

**How it showed.** A storm on cold nodes was over a minute late. Fan-outs made one delivery in a batch.

**Cause.** A batch first read 512 rows, which cost more than a slow node's whole slice.

**Fix.** A batch reads four rows, and then each time as many as it has used so far. Timers go on from a cursor.

**Test.** `TestDueWorkCostsLittleMoreInASmallSlice` in `internal/shard/timer_test.go` is the reproduction. Without the fix, a timer in a small slice costs 11,067 units and a delivery 5,516, against about 300 in a large one. The peak night was not run again.

**Cost.** A full batch makes eight scans in place of one.

**Review.** An independent review read the fix and ran the reproduction again, which held.
