# A message expires early if the clocks jump while the catalog is out of reach

**Found by** an [independent check](../runs/2027-01-10-check-of-time.md) of one time for the cluster, in the simulation. On `a46fcb10`, a shard's time followed its own clocks.

**How it shows.** The catalog is down, and all clocks jump ahead by 20 minutes. A message with an hour to live is acknowledged, and expires in 40 minutes by those clocks if the catalog returns meanwhile.

**Cause.** The shard waits 8 s for the keeper, and then stamps with the cluster's time, which has not followed yet.

**Options.** Waiting for the keeper without a limit ends it, but lets an outage of the catalog stop a shard whose clocks have jumped. Adding the difference to the time to live keeps messages too long after every small step, unless that has a threshold.
Two times in each row would end it without either price. None was built, and there is no proof that it must stay.

**Test.** `TestAMessageIsShortLivedIfTheClocksLeapDuringAnOutageOfTheCatalog` in `internal/testing/sim/one_time_steps_test.go` is expected to fail.
