# After the catalog had lost changes, a shard that had logged them ignored later ones

**How it showed.** In the simulation, two of the catalog's three nodes were wiped while the third was down. A fourth node had the shards' logs, but lost power before it had saved the latest changes in its cache of the catalog.
After `recover`, its shards went on starting a lost process for messages and for timers, and refused the starts of a process whose suspension was lost. A later deployment was acknowledged, and its timer start event never fired. A backup never ended.

**Cause.** A shard logs start events, catchers, suspensions, indexes, schedules, losses and backups with the catalog's version, and ignores earlier versions. A recovered catalog uses the lost versions again.
So the shard took new changes for old ones, and confirmed their rollouts. A schedule whose process the catalog did not know was never looked at again.

**Fix.** The change that [skips keys](2027-01-02-recover-reuses-definition-keys.md) also begins an era, and the versions that shards compare have the era in their upper 32 bits (`internal/cluster/catalog/eras.go`).
That change counts as one of the start events and the settings, so every shard replaces its own. A shard's leader also ends each schedule that the catalog does not list.
An era is the time in seconds, or one more than the last era if that is later. So it follows even an era that is lost too, unless a wrong clock set that one.

The lost changes stay in force on a shard until its leader has heard of the new era, which takes one round of gossip unless that shard is cut off. `recover` does not wait for that, but [deployments do](2027-01-02-lost-start-outlives-deployment.md).

**Test.** Each of the five scripts of `TestShardsThatHaveLostVersionsOfTheCatalogFollowItsNewOnes` in `internal/testing/sim/lost_versions_test.go` fails without the fix.
So does `TestWhatFollowsALossIsLaterThanAllThatWasLost` in package `catalog`, which covers indexes, a lost record of a loss, a lost era, a restore and wrong clocks.

**Cost.** Changes of the catalog have a new field. After a recovery of the catalog every shard logs one more entry, and rebuilds its view if an operator has declared an index.
A leader reads its shard's schedules once more for each change of the catalog.

**Review.** The five scripts fail when no era begins. Every use of a stamp was read, in backups, views, schedules, loss repair, the mesh's frames and the answers to users, and none is compared with a plain version or cut short.
Three real nodes recovered their catalog, and then took message and timer starts, a suspension, an index and a backup. The same held in a cluster restored from that backup, and after a further loss there, also for scheduled backups.
In those runs no shard was ahead of the catalog; only the simulation has shown that case.
The review found four bugs nearby, which are fixed: a [lost start event outlived a deployment](2027-01-02-lost-start-outlives-deployment.md), a backup [shared a lost one's folder](2027-01-02-lost-backup-shares-folder.md),
a lost backup [stopped the schedule](2027-01-02-lost-backup-stops-schedule.md), and `recover` [overwrote the latest backup](2027-01-02-recover-overwrites-backup.md).
An era also left a row of empty process settings on every shard, which is no longer kept. An independent review found no flaw in that, and added the test that it lacked:
`TestEmptyProcessSettingsKeepTheirVersionAndLeaveNoRow` in `internal/shard` fails without it, and shows that the version survives a restart.
