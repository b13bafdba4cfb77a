# Two replicas that were 750 ms apart passed the lead to and fro, and fired no timer

**How it showed.** One node of three was dead, and each way between the others took 860 ms. Each new leader gave up after a second for want of a quorum of clocks. Timers were late by the whole length of the fault.

**Cause.** A reading of a peer's clock counted only for 1.5 s from the start of its round trip, and only if it was uncertain by less than a second. Over such a link it was too old when it arrived. That limit is older than the rule that readings must have held at one moment.

**Fix.** If there are too few such readings, the latest reading of each peer counts for 1.5 s from its arrival, if its round trip took under 3 s. Earlier readings do not narrow it, since they could hide a small jump. Commands are not turned away as stuck while they wait out its uncertainty.

**Test.** `TestTwoReplicasGoOnFiringTimersOverAVerySlowLink` in `internal/testing/sim/late_test.go` tries 760 to 1,300 ms, and fails without the fix. `TestTwoClocksGiveATimeOverAVerySlowLink` in `internal/transport/mesh/clock_test.go` checks the bounds. On real nodes, timers now fire during the fault, but the latest was 8.9 s late. That is [slow-pair-late](2027-01-02-slow-pair-late.md).

**Cost.** Such a leader now stores writes that it used to refuse, and their callers mostly get 504 in place of 503. An expression that is evaluated through a node behind such links can see a time that is behind by one way of the link.

**Review.** An independent review read the fix, and tried no new fault against it. The simulation test passed at 40 seeds, and both tests failed with the fix disabled.
