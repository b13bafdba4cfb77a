# Hundreds of processes with large writes made a bystander's timers late, and still take too much memory

**How it showed.** The load of large-writes was spread over 300 processes. A bystander's timers were 14 s late, its starts were refused, no signal was confirmed, and a node used 3.1 GB on a budget of 2 GB.

**Cause.** A flow is throttled only once a batch has shown that it writes much. So all 300 first batches were queued at once, in front of everybody else.

**Fix.** Flows of which nothing is known begin eight at a time, and each that turns out to be light makes room for eight more. The bystander is now 1.9 s late, and signals take up to 2.6 s.

**Still open.** Each process still gets its first batch however far the disk is behind, and the nodes peaked at 2.7 GB. A light process that has had no timer for a minute waits among the unknown ones, as it did before. Holding all first batches back for the disk would delay that process for minutes. A mend needs the cost of a batch before it is run, from the model or from a record that outlasts the leader.

**Test.** `TestProcessesOfWhichNothingIsKnownBeginAFewAtATime` in `internal/shardhost/timer_scheduler_test.go` fails without the fix. `TestTheFirstBatchesOfManyHeavyProcessesWhileTheDiskIsBehind` is expected to fail.

**Cost.** When many processes are due that have been idle, the last begins a few commits later. With 15,000 of them, that made 1.2 s of 0.6 s.
