# One second of a wrong clock stopped a one-node cluster's timers for a year

**How it showed.** After the clock had been a year ahead for a second, no new timer fired, retention had deleted instances, and nothing said why. Three nodes whose clocks all jumped did the same.

**Cause.** A jump of any size was believed at once, and a shard's time never goes back.

**Fix.** A clock that jumps ahead by over 2 s is on probation for as long as the jump, and at most a minute. A time counts only if a clock that is not on probation bears it out, so the shard takes no writes meanwhile. Going on by the monotonic clock would set timers too early whenever the jump was a correction. The sandbox, and the simulation's leaps, are exempt. A replica whose log is over 5 s ahead of the clocks says so in `/readyz`, the log and a metric.

**Still open.** A wrong time that lasts for over a minute, or that a node starts with, is still believed, and is then only reported. No node can tell it from a correction or from a long outage. Its name is lasting-clock-jump, and `TestALoneNodeThatBootedWithItsClockAhead` is expected to fail.

**What is proved.** A lone node stops, and starts with a clock that shows a day later. In one history a day has passed, and P5 demands that the day's timers fire. In the other the clock is wrong. Its disk and its clock are the same in both, and a boot resets the monotonic clock.
The kernel's word that it is synchronized is the same too if the time server is wrong, and never comes on a machine without one. So the timers fire in both.
That new timers then wait is not proved to be necessary. It follows from a shard's time never going back, on which the order of messages and signals rests.

**An attempt that failed.** "Try letting a shard's time follow its clocks back" (`b9f748d1`) set it back when a stamp was over 5 s behind. New timers were then on time, and this bug's test passed.
But a suspended instance's wait, whose cause had the old time, missed a signal that was acknowledged after the correction. A loss is worse than a delay, so it was undone, and `TestASignalReachesALateWaitThroughACorrectionOfTheClock` guards against it.
A whole fix needs two times in each row: one that orders inputs and never goes back, and one for timers. While the time stands still, messages do not expire either.

**Test.** `TestAJumpOfAllClocksIsBelievedOnlyOnceItHasLasted` in `internal/transport/mesh/clock_test.go` and `TestAShortJumpOfAllClocksDoesNotStopTimers` in `internal/testing/sim/clocks_test.go` fail without the fix. Both reproductions hold.

**Cost.** If all of a shard's clocks are rightly stepped ahead, as when a laptop wakes, it takes no writes and fires no timers for up to a minute.

**Review.** An independent review ran both reproductions again, and the simulation's test for 30 seeds. A peer that was first read after the jump got round the probation, which is first-reading-confirms-jump.

**Since [one time for the cluster](../2027-01-10-one-time.md)** the time does not stand still after the correction, but runs at a sixteenth of its speed, which keeps inputs in order. Timers are late for a fifteenth longer.
