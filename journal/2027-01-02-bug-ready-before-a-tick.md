# A node that had only just become ready failed its probe during an election

**How it showed.** In seed 1000000145 of `TestSeedsWithMoves`, a shard's first leader was killed 60 ms after its election. A follower that had answered as ready then said that it had no leader.

**Cause.** An election is excused for 2 s after a replica was last seen healthy, but only a tick could see that, and a probe could not.

**Fix.** A probe that finds the replica healthy begins those 2 s too (`internal/raft/replica/readiness.go`).

**Test.** `TestANodeThatHasJustBecomeReadyStaysReadyThroughAnElection` in `internal/testing/sim/failover_test.go` fails without the fix, and so does the seed.

**Cost.** A node may count as ready for up to one tick longer after its shard has lost its leader.

**Review.** Nobody else has yet attacked the fix.
