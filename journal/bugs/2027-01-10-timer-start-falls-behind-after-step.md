# A timer start event fell behind after the clocks were set back

**Found by** an independent check, on real nodes.

**How it showed.** After a step of 1.8 s, a cycle of a second fired once in 1.8 s, and was 25 s behind after a minute.

**Cause.** The row of an overdue occurrence was put at the cluster's time, but rows fire by the wall clocks too. So each waited for the whole step.

**Fix.** The row is put at the time up to which timers fire, and so is that of a postponed start. It costs nothing.

**What remains** for [two times](../2027-01-10-two-times.md). An instance's own overdue timer still waits for the step once in each turn, in which a cycle catches up by 16 occurrences.

**Test.** `TestATimerStartEventKeepsUpAfterTheClocksAreSetBack` in `internal/testing/sim`.
