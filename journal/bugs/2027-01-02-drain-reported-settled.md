# A cluster said that it was settled while a drain could not end

**How it showed.** One of four nodes died, and another was drained before the first was declared dead. The cluster then reported `settled`, while the drained node held shards that would have lost their quorum without it. `millrace drain` waited without a word.

**Cause.** With too few nodes nothing can be planned, and that was taken for nothing being needed.

**Fix.** A cluster is not settled while a draining node holds a replica. `drain` and `status` say that a node is lacking. The drain is still accepted, since a node can as well die just after it.

**Test.** `TestAClusterIsNotSettledWhileADrainCannotEnd` in `internal/testing/sim/drain_test.go` fails without the fix. The original reproduction holds.

**Cost.** None. The dead node's replicas are still not rebuilt on the draining one, until the drain is cancelled or a node is added.

**Review.** An independent review read the fix, reran the reproduction, and ran the test with 30 timings. Nothing broke.
