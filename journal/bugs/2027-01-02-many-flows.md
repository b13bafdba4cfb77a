# The cost of due timers grew with the square of the number of processes

**How it showed.** With one timer each in 15,000 processes, those were 24 s late, and a bystander's 22 s.

**Cause.** The leader walked all queues after every commit and every reply, and opened a scan of each near queue at every tick. The store also stepped over the deleted rows of all later queues in each scan.

**Fix.** Beyond 256 queues, polls are spaced in proportion to their number. Reading ahead looks into 256 queues at a time. A scan skips the gaps that it already knows.

**Test.** `TestManyQueuesAreNotAllLookedAtAfterEveryCommit` in `internal/shardhost/timer_scheduler_test.go` and `TestScansOfManyQueuesDoNotCrossEachOthersDeadRowsAgain` in `internal/storage/store` fail without the fix. In the reproduction, the timers are now 0.7 s late.

**Cost.** With 5,000 queues on a shard, a timer is noticed up to 19 ms later. Each process still takes a command of its own.

**Review.** An independent review checked that a scan skips only ranges that are known to have no visible row, and that `TestStoreAgreesWithAMap` fails for a skip that goes one row too far or to the table's end. The reproduction held.
