# A wait after an outage takes a signal from before its cause

**Found by.** The independent check of delivery at `41c8fb7b`.

**How it showed.** A timer had passed a wait. The next wait took a message, and the wait after that took an old signal.

**Cause.** The lateness that the next wait had inherited became the effective time of its run.

**Fix.** An inherited claim is only a claim to messages. The run counts from the wait's own cause.

**Test.** `TestAPassedWaitLeavesOnlyItsMessagesToTheNextWaitOfItsProcess` in `internal/shard/preemption_test.go`.

**Cost.** None.
