# A resumption is quadratic in the writes of the suspension

**Found by.** The independent check of the fixes at 5fbaf270. It is a regression from 41c8fb7b.

**How it showed.** After 2,000 writes of 1 KB behind a queued input, a resumption took 2.5 s, or 8 s if a condition watched the variable. Other processes were not slowed.

**Cause.** The turn of each [early write](../2027-01-09-early-writes.md) reads and writes the one row that lists them all.

**Fix.** The hashes of the variables and their values are counted in 256 buckets, and each change of a watched variable has a row of its own (`families/pending_writes.go`). A row for each hash would let one request write 200,000 rows.

**Test.** `TestAResumptionIsLinearInTheEarlyWrites` in `internal/shard/out_of_order_writes_test.go`.

**Cost.** A bucket still grows by one entry for every 256 distinct values, up to the 4 MiB that a backlog takes.
