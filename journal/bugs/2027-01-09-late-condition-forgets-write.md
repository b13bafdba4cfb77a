# A late token passes a condition before the write that made it true

**Found by.** `TestEachInputReachesJustTheWaitsThatItsTimeAllows`, which excuses this case. Without the excuse, one of 10,000 seeds fails.

**How it showed.** A token was late, as behind a suspended child. A signal was sent, and then a variable was set. The token found its condition true at once, and the wait behind that took the signal.

**Cause.** A variable does not say when it was written, unless that was an [early write](../2027-01-09-early-writes.md). So the token keeps its own, earlier time.

**Still open.** No fix has been tried. Every write of a watched variable would have to store its time.

**Test.** `TestAWaitBehindALateConditionCountsFromTheWriteThatMadeItTrue` in `internal/shard/origins_test.go` is expected to fail.
