# The simulation fills the machine's memory

**Found by** `make test`, which was once killed at 130 GB.

**Cause.** 32 tests shared one heap, which the collector let grow to nine times what they all held.
We found no leak. After each of 582 tests a worker had one goroutine left, and
its live heap, which reached 1.2 GB after the largest, did not grow from test to test.

**Fix.** The tests run in [one process for each core](../2027-01-10-quick-ci.md#the-simulation), and each has its share of half the memory as its limit.
With a limit of 1.6 GiB each, 32 workers had 40 GB resident.

**Test.** `TestEachCaseRunsOnceAndAnyTroubleFailsTheRun` shows that the workers lose no case and hide no failure.
