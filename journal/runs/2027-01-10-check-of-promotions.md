# A check of the fixes to promotions, restores and points

An independent check of `8ad26174`, `bfe372ce`, `e21c5ccc`, `07077570`, `2d19e073`, `91fef6c0` and `3bc00137`. All nodes were separate processes on a busy
machine. S3 was the Versity gateway, and TCP proxies made the partitions. The release is `7db3989f`.

## Finds

- **The promotion of a copy of the backup stops the live primary for good,** if that standby reaches its peer addresses (2 of 2 runs). The frame of `bfe372ce`
  causes it, since the release has only the claim. This was not undone. The primary could go on whenever its own storage has no claim, but a real promotion
  from a replicated bucket looks just the same, and it would then acknowledge lost writes. A stop loses nothing, and deleting `SUPERSEDED` undid it. The manual,
  the changelog and the preview of `promote` now say so. A cluster that is restored for a drill stops nothing.
- [Each refused promotion used up a range of keys](../bugs/2027-01-10-refused-promotions-use-up-keys.md), which is mended.
- Three finds of an earlier check still stood, and are mended: [the stalled look](../bugs/2027-01-10-stalled-look-hides-promotion.md),
  [the unfinished full backup](../bugs/2027-01-10-unfinished-full-backup-blocks-standby.md) and [the memory of a restore](../bugs/2027-01-10-restore-from-s3-passes-budget.md).

## What held

- Twelve promotions beside a live primary under load. At the reservation, the bid or the claim, one node or all were killed, one was paused or cut off, or S3
  refused. Each had every start from before its time, and no primary stopped without a claim or went on after one.
- Two runs with 4,098 writes of all kinds, under kills, pauses, partitions, wipes and outages of S3. One began with an upgrade from the release, and each had a promotion and a restore.
  The clients' record agreed with the journals, the searches, the counts and the export.
- The release's full backup and points were restored, also to two times, with nothing lost and nothing too late. So was the chain after an upgrade and its pruning.
- A standby of the release refuses a promotion once its primary is upgraded, and says why. Half upgraded, it claims nothing. Upgraded, it had all writes.
- A stale bid, lower or higher, refuses the promotion and is named, and the primary goes on. It succeeded once the bid was deleted.
- Clusters of both releases went on at a former primary's address. The release logs one misleading warning about other rules.

## The two proofs

- [cut-off-primary-loses-writes](../2027-01-10-promotion.md#a-primary-that-hears-nothing) **holds** for a primary that hears nothing, given that a cluster must outlast its
  storage. It does not cover two smaller cases in which a primary without its storage could be told and is not: after the day of frames, and on nodes that joined after the point.
- [overdue-timers-beat-resends](../bugs/2027-01-10-overdue-timers-beat-resends.md) **holds.** The first two runs cannot be told apart before the repeat, and B8 demands the firing in the second.

## The changed tests

| test | verdict |
|---|---|
| `TestAStandbyGoesOnAfterItsPointHasBeenPruned` | The old count of removals was wrong once they became batches. The new one looks at what is left, and is as strict. |
| `TestDamageThatOnlyAnotherNodeMeetsClaimsNothing` | Stricter: it expected the bug, and now demands the refusal and no claim. |
| `TestAPromotionThatHasFailedAfterItsClaimCanBeRepeated` | Its old fault now comes before the claim, and has its own test. The new fault comes after it, with the same checks. |
| `TestAPrimaryThatIsCutOffFromItsStorageServesUntilItSeesTheClaim` | As strict. The cut now covers listings, so the test reads the bucket past it. |
| `TestAWeekOfPointsIsSearchedInAFewPages` | Only a name has changed. |

The new tests of the bid, of pruning behind damage and of a full backup with a later write each failed when their fix was taken out.

## Leads

- `e21c5ccc` and `07077570` were only read. NFS, TLS, storage that ignores conditions and a week of points were not run.
- The listing by which a given-up node learns of that can still wait for 50 s on a dead connection.
- By reading, a primary's node that is told of a promotion does not tell its peers.
- While a standby is half upgraded, `promote` says only that it is loading the newest point.
- Downloads from S3 now use smaller ranges when many are open. Their speed from storage that is far away was not measured.
