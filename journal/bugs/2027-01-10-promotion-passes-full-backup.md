# A promotion passed over a newer full backup in silence

**Found by** an independent check, on real nodes.

**How it showed.** 30 of 30 starts that were only in the full backup were missing. The time that `millrace promote` named was right.

**Cause.** A standby looks only at points.

**Fix.** `millrace promote` names such a backup, before and after the promotion. It does not refuse, because the next point of a lost primary never comes, and loading a full backup takes as long as a restore. The operator can still choose that.

**Cost.** Each node lists the backup's place every 5 s. A standby that was given only the folder of the points cannot see full backups.

**Test.** `TestAPromotionNamesTheNewerFullBackupThatItPassesOver` in `e2e`.
