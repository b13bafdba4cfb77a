# A planned change of leader hands long jobs out again

**Found by** [the repeated runs on separate machines](../2027-01-08-flatness-repeated.md). It is still open.

**How it shows.** In the simulation, a leader that is frozen for 250 ms of each second gives up the lead. A job that was leased for an hour is then handed out again within a minute.

**Cause.** Every change of leader ends the shard's leases, even a planned one.

**The fix left to try.** Pass the leases on to the successor in a planned change. That has not been tried.

**Test.** `TestALeaseOutlivesAPlannedChangeOfLeader` in `internal/testing/sim` is expected to fail. It also asserts that the job keeps its key, and that the first worker's result is accepted. It does not measure how often leaders change on real hosts.
