# The metrics showed neither postponed steps nor the deadlines that waited behind them

**How it showed.** A storm postponed a costly script in 200 instances, and a deadline on the subprocess around it fell due a second later. The last `TIMER_FIRED` of those deadlines was 43 s late, and the histogram had them on time.

**Cause.** A timer was counted when its wait ended, also if it was only recorded as `INTERRUPTION_POSTPONED`. The gauge had stopped looking at paused instances when [those got their own queue](2027-01-02-unfit-timers-accepted.md).

**Fix.** A deadline is counted when its `TIMER_FIRED` is written. The gauge, and so the alert and the console, again count how long a paused instance has waited for its step.

**Test.** `TestADeadlineThatFiresInItsTurnIsCountedAsLateAsItsJournalShows` in `internal/shard/step_allowance_test.go` and `TestPostponedStepsCountTowardsTheLatenessOfTheShard` in `internal/shardhost/timer_scheduler_test.go` fail without the fix.

**Cost.** The alert also fires if every `TIMER_FIRED` is on time, but the steps after them are over 5 s behind.

**Review.** An independent review read the fix, checked that the gauge feeds no decision of the engine, and ran its tests.
