# A storm that is too large for the remaining machines makes timers late

**How it showed.** In the peak night, timers were 7 to 12 s late on 400 nodes, and 87 s late on 48 cores. A cold fan-out took up to 6.5 s.

**Cause.** A node that has taken over a lost machine's shards has more due work than it can do in 5 s. Batches that [fired one timer each](2027-01-02-bug-one-timer-a-batch.md) made that worse, and are mended.

**Fix.** [Starts are refused](2027-01-02-bug-unfit-timers-accepted.md) once a due time has more timers than a node could fire in 3 s while leading twice its share, at the speed that its leader has measured. On three one-core nodes, of which
one was killed, 200,000 timers for each were 6.0 s late, so the limit is 170,000.

**Still open.** That speed is measured while the instances are started, on warm nodes, and the night's 125,000 cold timers for each node are below the limit. A limit for cold nodes would have to be near 15,000, and would refuse
the cold storms of 83,000 for each node that [keep their 5 s](../docs/performance.md#storms-and-fan-outs) when no machine is lost. Nothing tells a leader days ahead how cold it will be. Fan-outs are not booked.

**Test.** `TestAStormOfTimersIsOnTimeWhenAMachineIsLost` in `internal/testing/sim/storms_test.go` fails without the fix, where its 1,500 timers are 10 s late. `TestAStormOfTimersIsOnTimeOnNodesThatAreColdByThen` is expected to fail.

**Cost.** Storms above the limit are refused, even if no machine would have been lost.
