# The simulation fills the machine's memory

**Found by** `make test`, which was once killed at 130 GB.

**Cause.** 32 tests shared one heap, which the collector let grow to nine times what they all held.

**Fix.** The tests run in [one process for each core](../2027-01-10-quick-ci.md#the-simulation), and each has its share of half the memory as its limit.

**Test.** `TestEachCaseRunsOnceAndAnyTroubleFailsTheRun` shows that the workers lose no case and hide no failure.
