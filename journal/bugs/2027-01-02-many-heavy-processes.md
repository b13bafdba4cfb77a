# Hundreds of processes with large writes made a bystander's timers late, and took too much memory

**How it showed.** The load of large-writes was spread over 300 processes. A bystander's timers were 14 s late, its starts were refused, no signal was confirmed, and a node used 3.1 GB on a budget of 2 GB.

**Cause.** A flow is throttled only once a batch has shown that it writes much. So all 300 first batches were queued at once, and each was run however far the disk was behind.

**Fix.** Flows of which nothing is known begin eight at a time, and each that turns out to be light makes room for eight more. While eight or more are heavy and the disk is behind, those trials share 4 MiB a second.
The timers of the flows that wait fire meanwhile, without the steps after them. A batch that has left steps out does not count as light. It did once late timers had a fixed cost, which made the bystander 12 s late again.

**Still open.** A process that was light within the last minute gets its batch at once, and so does a timer start event. Hundreds of those can still write much together. Only the leader's disk holds a flow back.
A mend needs a step that can stop before a large write. Making light flows wait as well would let a few processes delay all others.

**Test.** `TestProcessesOfWhichNothingIsKnownBeginAFewAtATime`, `TestTheFirstBatchesOfManyHeavyProcessesWhileTheDiskIsBehind`, `TestTimersFireWhileTheirProcessesWaitForTheDisk` and `TestProcessesThatAreLateStillBeginAFewAtATime` in `internal/shardhost/timer_scheduler_test.go` fail without the fix.
`TestManyProcessesTurnHeavyTogetherWhileTheDiskIsBehind` is expected to fail. In two runs of the reproduction the bystander was at most 1.5 s late. Five nodes peaked at 1.5 to 1.9 GB and one at 2.5 GB, against 2.6 to 2.9 GB just before.

**Cost.** Beside many heavy processes, a light one that has had no timer for a minute takes the step after its timer only once the disk has caught up. When many idle processes are due, the last begins a few commits later. The `Work` command has a new field.

**Review.** An independent review read the fix, checked that a batch without steps leaves no state that a later command reads, and saw two of its tests fail without the trial. The reproduction was not run again.

**A second attempt, 2027-01-09 (`f2783018`, undone).** While the disk was behind, the leader forgot which processes had been light. The 200 processes that turn heavy together then stayed under 32 MiB.
But a light process beside them had not taken the step after its timer 5 s later, which `TestALightProcessGoesOnBesideManyThatTurnHeavy` now guards. A meter cannot tell the two apart before their steps have run.

**A third attempt, 2027-01-09 (`901ccf80`, "Rehearse a light flow's next timer while many flows are busy", undone by `49332b67`, "Undo the rehearsals of light flows' timers").** While many flows were busy, the leader fired a light flow's next timer in a copy, and sent the flow back to its trial if that wrote much. Both of those tests passed.
But real nodes gained nothing. Three one-core nodes with a budget of 2,048 MB had 300 processes that had been light, each with three instances that wrote 2 MB at one instant:

| | Runs | Highest memory, MB | The bystander's latest timer |
|---|---|---|---|
| Without it | 2 | 2,423 and 2,825 | 5.4 and 5.9 s |
| With it | 3 | 2,520, 2,967 and 2,604 | 11.9, 8.9 and 5.2 s |

The first 5 s were gentler, with 0.9 GB against 1.2 in the runs that showed them. But one node then went on growing. In the one that was profiled, which led no shard by then, 2.6 GB were rows that awaited a checkpoint.
So the larger cause is that only the leader's disk holds a flow back. What is left to try is to let followers report theirs.

**A fourth attempt, 2027-01-10, which stays.** A follower stops applying while 250% of a checkpoint's size awaits its disk; see [the bounds on memory](../2027-01-10-bounds-on-memory.md).
With a budget of 1,024 MiB, the highest memory fell from 1.9 to 2.0 GB to 1.1 to 1.4 GB. A bystander's timers were still over 5 s late in some runs. `TestAFollowerAppliesNothingMoreWhileTooManyRowsAwaitItsDisk` guards that.
The leader still runs the first batch of each process that has been light, so its test is still expected to fail. A follower that waits is behind, and must apply the rest before it can serve as leader.
