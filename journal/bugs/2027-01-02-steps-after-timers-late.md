# A timer is journalled in time, but its instance moves on much later

**How it showed.** After [late timers got a fixed cost](2027-01-02-unfit-timers-accepted.md), a check of the promises found every `TIMER_FIRED` of a flood on time, and the script after it up to 33 s later.
P5 asks that the instance has moved on. Such an instance has only left the event, and not even that if the event has a costly output mapping. Neither the metrics nor the README said so.

**Cause.** The steps are more work than the shard can do in 5 s. Postponing them keeps the other timers and deliveries on time, but does not make them less work.

**Fix.** Only in part. The backlog of postponed steps refuses its process's starts, and [the gauge and the alert show it](2027-01-02-postponed-lateness-unseen.md).
Since 2027-01-08, a leader also [rehearses the steps](../2027-01-08-rehearsals.md) after timers that are bound to fire, and refuses starts before there are too many. That covers this flood, and cycles.

**Still open.** Nothing is foreseen of deadlines, of signals, or of what a called process or a decision costs. Nor does a refusal help if running instances set the timers. A rehearsal sees only the first 10 to 20 ms of the steps, and hundreds of processes can set their timers before each has had one.
No general fix exists: whether a deadline fires, and what its steps cost, can depend on what comes after it was set, and an accepted instance may not be dropped.
To see that, take a million instances that wait for a job, with a deadline whose script runs over a list. In one run the jobs are done. In another, the same until the last start has been answered, the workers stop and messages make the lists long.
The starts get the same answers in both. The first run is the ordinary load, so they are accepted, and P7 lets the messages in. The second then has more work due than fits. That is the contract's third conflict, and both expected failures begin from such a state.
A deadline around postponed steps fires only after them. To cut them off would change the outcome, which the order of promises puts above the 5 s. The steps after a signal are late in the same way.
If each step is very costly, the starts of other processes are refused too, although a process should be slowed alone. On simulated nodes with a twentieth of the usual speed, scripts over 30,000 items got 33 of a light process's 40 starts refused, and scripts over 15,000 got up to 14 refused, in 9 timings of 24.
A step cannot be divided. In those runs one took 163 ms, and up to 489 ms where three shards shared a core. A start waited behind it, and the next start of its process was refused, because none might join a queue that was over 200 ms old.
That rule now applies only while the queued starts would fill the log's window, and a request no longer shares a log entry with such a step. The refusals fell from 5 to none with the smaller script, and from 33 to none in five timings with the larger. With one log entry as the threshold, some timings still had two or three.

**Test.** `TestTheCostlyStepsAfterAStormOfTimersRunInTime` and `TestADeadlineAroundPostponedStepsFiresInTime` in `internal/shard/known_issues_test.go` are expected to fail.
`TestVeryCostlyPostponedStepsGetNoStartOfAnotherProcessRefused` in `internal/testing/sim/postponed_steps_test.go` was too, until the changes to admission of 2027-01-08. It now passes with all five of its seeds. `TestPostponedStepsGetTheStartsOfTheirProcessRefused` there fails without the refusal.
`TestStartsAreRefusedBeforeTheStepsAfterTheirTimersWouldBeLate` checks the rehearsals. The tests that need a backlog of postponed steps now get it from deadlines, with the same load and limits.

**Cycles, since the new core.** An instance now takes one input at a time, so a cycle's next occurrence waits for the script of the one before, and cycles that fill a shard never catch up.
They now have [a budget](../2027-01-08-budgets-for-endless-work.md). A rehearsal shows their cost before the first occurrence, so `TestCostlyCyclesThatFillAShardWithinTwoPeriodsAreOnTime` is now an ordinary test.

**Cost.** None.

**Review.** The gauge has [its own review](2027-01-02-postponed-lateness-unseen.md). An independent review sent starts all through simulated storms with three sizes of script, and once restarted a node meanwhile, and wrote the last two tests.
The refusals began within a second. A few starts got through after the restart, and between very costly steps. With the smallest script they were accepted again as the backlog ended.
That person also found the refusal of other processes' starts. The fix has not caused it, for 32 of the 40 are refused without the fix.
Someone who had not written it checked the change from one seed to five, and found it as strict. The load and the assertion are the same, seed 1 still comes first and gets 33 starts refused, and the issue counts as mended only if all five get none refused.
