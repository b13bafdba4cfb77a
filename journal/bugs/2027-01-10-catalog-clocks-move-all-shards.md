# Two wrong clocks of the catalog fired the timers of other shards early

**Found by** an [independent check](../runs/2027-01-10-check-of-time.md) of one time for the cluster. No release has it.

**How it showed.** On nine real nodes, two of the catalog's clocks were 15 s behind, and no shard had more than one wrong clock. Timers of 20 s fired after 5.1 s once the clocks were corrected, 20 of 20.
On `a46fcb10` all took 20 s. In the simulation, two clocks that were an hour ahead expired a message of 30 minutes, and held up every timer.

**Cause.** The cluster's time followed the catalog's clocks alone. And a shard whose clocks were further ahead took them to be wrong once the keeper had not followed, and set timers by the cluster's time.

**Fix.** A timer is always set by the later of the two times. Before the keeper sets the time anew, its neighbours' clocks have a vote. The first rule makes timers safe, at the price of
[timers-wait-for-both-times](2027-01-10-timers-wait-for-both-times.md). The second makes it take about four wrong clocks in a cluster of nine to move the time.

**What failed.** Counting only the clocks that had been read lately let the two win in one of six seeds and in one of two real runs, because gossip is too rare. The keeper now asks, and a clock that it has not read does not agree.

**Tests.** `TestTwoWrongClocksOfTheCatalogDoNotMoveTheClustersTime` and `TestATimerIsNotEarlyIfTheClustersTimeFollowsItsShardsClocksLate` in `internal/testing/sim/one_time_steps_test.go` fail without the fix.
