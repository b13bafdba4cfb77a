# With very many message names deployed, each further deployment stalled every shard

**How it showed.** Three real nodes shared two cores. Models that each wait for 15,000 names were deployed one after another, while another client started instances.
From the eleventh model on, every deployment with a new name got 504, even a small one. Soon after, the other client's starts got 504 too.

**Cause.** For each update of its start events and catchers, a shard's leader compared all the names in the catalog with its rows. It did so again for each part of 256 KiB, on the loop that applies its log.

**Fix.** The leader compares only the names that the changes since the shard's last whole update may have altered (`StartEvents` in `internal/cluster/catalog/start_events.go`).
It compares all names only [after the catalog has been recovered](2027-01-02-recover-leaves-shards-ahead.md).
In the same run, all twenty models were then acknowledged within 1.6 s each, and the slowest start took 0.53 s. Each node still copies its index of names for a change that adds some, and with 300,000 names a small deployment took 0.7 s.

**Test.** `TestAShardsUpdateDoesNotGrowWithTheNamesOfOtherProcesses` in package `catalog` counts the names, and fails without the fix.
`TestUpdatesLeaveAShardWithTheStartEventsOfTheCatalog` checks that none is left out, in random histories with deletions and partial updates.

**Cost.** None.

**Review.** No missed difference was found. The count fails without the fix. `TestShardsFollowTheCatalogThroughOlderCachesSplitsLossesAndRestores` compares shards with the whole catalog in 200 random histories
of deployments, deletions, catchers, partial updates, older caches, splits, restores and eras. Its shards are a model of the table's rules. It fails if an era, a deletion, an expression or one change is passed over.
A difference is no longer put right by the next update, so the order of updates was read as well: a leader has one in flight, begins after all earlier entries, and logs a backup's barrier before any later version.
