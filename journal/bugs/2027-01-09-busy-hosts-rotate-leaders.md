# A change of leader on a busy host hands long jobs out again

**Found by** [the repeated runs on separate machines](../2027-01-08-flatness-repeated.md).

**How it showed.** In the simulation, a leader that is frozen for 250 ms of each second loses the lead. A job that was leased for an hour was then handed out again within a minute.

**Cause.** Every change of leader ended the shard's leases.

**Fix.** A former leader sends its leases to the leader of the next term, which keeps the calls for jobs back until then (`raft/replica/election.go`). What the log has said of a job meanwhile takes precedence.
A first version did that only when the lead was passed on. It failed the test, whose change of leader turned out to be an election. Leaders change as often as before.

**Cost.** A new leader hands out no jobs until the leases have come, the former leader is suspect, or 0.5 s have passed. Only the 32,768 leases that last longest are passed on, so the guarantee is unchanged.
The job of a worker that has died no longer comes back early at such a change.

**Test.** `TestALeaseOutlivesALeaderWhoseHostIsBusy` in `internal/testing/sim` fails without the fix. `TestALeaseOutlivesAPlannedChangeOfLeader` has a true transfer, and `TestPassedLeasesGiveWayToWhatTheLogHasSaidSince` in `internal/shardhost` the races.
