# A storm that is too large for the remaining machines makes timers late

**How it showed.** In the peak night, timers were 7 to 12 s late on 400 nodes, and 87 s late on 48 cores. A cold fan-out took up to 6.5 s.

**Cause.** A node that has taken over a lost machine's shards has more due work than it can do in 5 s. Batches that [fired one timer each](2027-01-02-bug-one-timer-a-batch.md) made that worse, and are mended.

**Still open.** Timers would have to be refused when they are set, by the speed of a cold node that leads twice its share. That was not attempted here, and the peak night was not run again.

**Test.** `TestAStormOfTimersIsOnTimeWhenAMachineIsLost` in `internal/testing/sim/late_test.go` is expected to fail. It is a miniature on very slow nodes, where 1,500 timers are up to 10 s late and 150 are on time. It has no cold caches and no fan-out.

**Cost.** None.
