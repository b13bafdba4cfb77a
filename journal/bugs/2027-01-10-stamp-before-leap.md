# A message that was published just before the cluster's time leapt expired at once

**Found by** an [independent check](../runs/2027-01-10-check-of-time.md) of one time for the cluster. No release has it.

**How it showed.** In the simulation, all machines woke after eight hours, and one cell 4 s before the others. It acknowledged messages with an hour to live, which had expired seven hours before.

**Cause.** A shard whose clocks have jumped waits up to 8 s for news of the keeper. That counted from the jump, so it had long passed when the minute of probation ended.

**Fix.** The wait counts from the end of the probation.

**A wrong guess.** We first removed that wait, since timers no longer needed it. Three real nodes that restarted after eight hours then lost 17 to 144 of about 330 messages.

**Test.** `TestNoMessageExpiresEarlyAsTheClustersTimeFollowsALeap` in `internal/testing/sim/one_time_steps_test.go` fails without the fix.
