# A deadline passes its child's earlier timer

**Found by.** The independent check of delivery at `41c8fb7b`.

**How it showed.** After a restart, 30 of 30 parents took their deadline, although the child's timer had been due 3 s before it.

**Cause.** Each process has its own queue of timers, and only the timers of one instance were put in order.

**Fix.** A family that can have several members lists its timers, and a timer first fires those that are listed before it (`timers/call_tree.go`). Timers from before the upgrade are [listed with their family](2027-01-09-old-backup-deadline-passes-child.md).

**Test.** `TestADeadlineDoesNotPassAnEarlierTimerOfItsChild` in `internal/shard/preemption_test.go`.

**Cost.** One more row for each timer of a child, or of a model with a call activity. The sweep loads each instance that has a timer once.
