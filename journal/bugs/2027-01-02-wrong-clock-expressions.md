# Expressions and decisions that a client evaluated used one node's own clock

**How it showed.** `today()` gave another date through a node whose clock was a day ahead.

**Cause.** They were evaluated with the node's wall clock.

**Fix.** They use the time that the clocks of one of the node's groups agree on, or run on from the last such time. A node that has never had a replica has only its own clock.

**Test.** `TestExpressionsGoByTheAgreedTime` in `internal/testing/sim/clocks_test.go` fails without the fix. In the reproduction, all three nodes give the same date.

**Cost.** A node refuses an evaluation with 503 until it has once seen a quorum of clocks agree.

**Review.** An independent review ran the reproduction again, and the test for 30 seeds. Both held.
