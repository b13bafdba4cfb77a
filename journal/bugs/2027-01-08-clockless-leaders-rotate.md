# While no two clocks agree, the lead moves every second

**How it showed.** A host stalled for 56 s, after which the clocks of all its nodes jumped. Until they were believed, the shards changed leaders 654 times, each with a warning.
In the simulation, three shards have 81 elections in 30 s.

**Cause.** A leader that finds no quorum of clocks passes the lead on, in case only its own view is at fault. Followers do not report that they have none either.

**Fix.** A replica that has led for a second without the time keeps that handicap after its term, until it can tell the time again. So each replica is tried once.

**Test.** `TestClocksThatAllDisagreeCauseFewElections` in `internal/testing/sim/quick_failover_test.go` fails without the fix.

**Cost.** A follower may read only its leader's clock. If that one stays wrong after the others are corrected, the handicap stays too, and the next election can take about a second longer.
