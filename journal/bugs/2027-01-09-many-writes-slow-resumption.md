# A resumption is quadratic in the writes of the suspension

**Found by.** The independent check of the fixes at 5fbaf270. It is a regression from 41c8fb7b.

**How it showed.** After 2,000 writes of 1 KB behind a queued input, a resumption took 2.5 s, or 8 s if a condition watched the variable. Other processes were not slowed.

**Cause.** The turn of each [early write](../2027-01-09-early-writes.md) reads and writes the one row that lists them all.

**Still open.** No fix has been tried. Each write would need a row of its own, and an index by value.

**Test.** `TestAResumptionIsLinearInTheEarlyWrites` in `internal/shard/early_writes_test.go` is expected to fail.
