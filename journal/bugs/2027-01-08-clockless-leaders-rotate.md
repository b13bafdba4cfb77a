# While no two clocks agree, the lead moves every second

**How it showed.** A host stalled for 56 s, after which the clocks of all its nodes jumped. Until they were believed, the shards changed leaders 654 times, each with a warning.
In the simulation, three shards have 81 elections in 30 s.

**Cause.** A leader that finds no quorum of clocks passes the lead on, in case only its own view is at fault. Followers do not report that they have none either.

**Still open.** The shard serves nobody meanwhile in any case, so this costs only log lines and alerts. A follower could say whether it can tell the time. That has not been tried.

**Test.** `TestClocksThatAllDisagreeCauseFewElections` in `internal/testing/sim/quick_failover_test.go` is expected to fail.

**Cost.** None.
