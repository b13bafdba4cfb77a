# After the catalog had lost changes, a shard that had logged them ignored later ones

**How it showed.** In the simulation, two of the catalog's three nodes were wiped while the third was down. A fourth node had the shards' logs, but lost power before it had saved the latest changes in its cache of the catalog.
After `recover`, its shards went on starting a lost process for messages and for timers, and refused the starts of a process whose suspension was lost. A later deployment was acknowledged, and its timer start event never fired. A backup never ended.

**Cause.** A shard logs start events, catchers, suspensions, indexes, schedules, losses and backups with the catalog's version, and ignores earlier versions. A recovered catalog uses the lost versions again.
So the shard took new changes for old ones, and confirmed their rollouts. A schedule whose process the catalog did not know was never looked at again.

**Fix.** The change that [skips keys](2027-01-02-bug-recover-reuses-definition-keys.md) also begins an era, and the versions that shards compare have the era in their upper 32 bits (`internal/cluster/catalog/eras.go`).
That change counts as one of the start events and the settings, so every shard replaces its own. A shard's leader also ends each schedule that the catalog does not list.
An era is the time in seconds, or one more than the last era if that is later. So it follows even an era that is lost too, unless a wrong clock set that one.

The lost changes stay in force on a shard until its leader has heard of the new era, which takes one round of gossip unless that shard is cut off. `recover` does not wait for that.

**Test.** Each of the five scripts of `TestShardsThatHaveLostVersionsOfTheCatalogFollowItsNewOnes` in `internal/testing/sim/lost_versions_test.go` fails without the fix.
So does `TestWhatFollowsALossIsLaterThanAllThatWasLost` in package `catalog`, which covers indexes, a lost record of a loss, a lost era, a restore and wrong clocks.

**Cost.** Changes of the catalog have a new field. After a recovery of the catalog every shard logs one more entry, and rebuilds its view if an operator has declared an index.
A leader reads its shard's schedules once more for each change of the catalog.

**Review.** None yet.
