# After a blackout, every shard waits for the catalog

**Found by** an [independent check](../runs/2027-01-10-check-of-the-promises.md), on six real nodes. It is open, and a price of [one time for the cluster](../2027-01-10-one-time.md).

**How it showed.** One node lost its disk, and a second later all six rebooted. The groups with a replica on that node [waited](2027-01-09-lost-disk-beside-reboot.md), among them the catalog.
A shard with three sound replicas elected leaders, but they could not tell the time until `millrace recover` had revived the catalog. That breaks P9, and P5 for that shard.
On `a46fcb10` it would have gone by its own clocks.

**Cause.** A node keeps its interval through a restart but not through a reboot, and only the catalog's leader begins a new time. One dead machine of the catalog is
enough, since the two that have rebooted [wait for it](2027-01-02-reboot-beside-dead.md), unless `--trust-state-dir` is set.

**Why it is left.** A shard that stamps by its own clocks can take inputs out of order with the others, and safety comes first. Beginning the time needs only a confirmed lead of some
group that all agree on, so a second group could stand in. That was not tried.

**Test.** `TestASoundShardTakesWritesAfterABlackoutThatTheCatalogDoesNotSurvive`, which is expected to fail.
