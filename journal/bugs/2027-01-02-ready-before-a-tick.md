# A node that had only just become ready failed its probe during an election

**How it showed.** In seed 1000000145 of `TestSeedsWithMoves`, a shard's first leader was killed 60 ms after its election. A follower that had answered as ready then said that it had no leader.

**Cause.** An election is excused for 2 s after a replica was last seen healthy, but only a tick could see that, and a probe could not.

**Fix.** A probe that finds the replica healthy begins those 2 s too (`internal/raft/replica/replica.go`).

**Test.** `TestANodeThatHasJustBecomeReadyStaysReadyThroughAnElection` in `internal/testing/sim/failover_test.go` fails without the fix, and so does the seed.

**Cost.** A node may count as ready for up to one tick longer after its shard has lost its leader.

**Review.** Somebody who did not write the fix has attacked it, and found nothing.

- A probe applies the same test of health as a tick, on the same loop. So the fix never causes a first answer of ready, and the 2 s always follow a moment of health.
- A probe that is only excused does not renew the 2 s. In `TestProbesDoNotKeepANodeWithoutAMajorityReady`, a node that is probed every millisecond stops being ready within 4 s of losing both peers.
- In `TestARollingRestartMayGoOnAtTheFirstAnswerOfReady`, each node is killed or rebooted in the millisecond in which the one before it first says that it is ready. That node was always verified and caught up, and every start succeeded.

A further reviewer saw the test fail without the fix, and probed a node every 2 ms while its two peers were dead or cut off. In 60 simulated runs it stayed ready for at most 2.9 s, as it did without the fix.
