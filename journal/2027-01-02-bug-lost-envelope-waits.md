# Each lost envelope cost half a second, so a publication beside a flapping leader got 504

**How it showed.** In a sweep of the scripts at `f3e1d67`, `TestALeaderThatFlapsFastStillAnswers` failed at 3 of 80 seeds, 8100000 among them. Each time, one publication got 504 although every shard had a leader.

**Cause.** Since [the rule for acknowledgements](2027-01-02-acknowledgements.md), a publication waits for several envelopes in a row, and may have to ask every shard. The router sends a lost frame again at once only if its request [is in doubt already](2027-01-02-bug-flapping-link-discards-replies.md).
It leaves any other write alone for half a second, to keep the chance of a certain refusal. Envelopes and queries for horizons paid that at each step, although nobody is told of their refusal.

**Fix.** Both are in doubt from the start (`Deliver` in `internal/engine/shard_node.go`, and `ask` in `internal/engine/horizon.go`). Allowing more copies in a tick was tried first, and changed little.

**Test.** `TestALostEnvelopeOrQueryIsSentAgainAtOnce` in `internal/testing/sim/failover_test.go` fails at all of 40 seeds without the fix. In 16 runs of the flapping leader, the median of the longest waits fell from 5.6 to 4.3 s.

**Cost.** After a loss, an envelope can cross its link more often. It shares the limit of 16 early copies in a tick with clients' writes. Worse links [still cost answers](2027-01-02-bug-lossy-leader-stays.md).

**Review.** Nobody else has yet attacked the fix.
