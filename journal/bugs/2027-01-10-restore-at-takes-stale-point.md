# A restore to a time took an old point instead of a much newer full backup

**How it showed.** A cluster had once run the continuous backup, and now took only full backups into the same folder. `--restore-at` took the last point, and 100 of 100 instances that the full backup had were missing. Nothing warned. The last point is never pruned, so this lasted for good.

**Cause.** The choice tried all points before any full backup, because only a point knows where its writes end.

**Fix.** The newest backup of either kind that fits is taken. `verify` and the founder's log give its age, and how far it is from the time asked for. `millrace status` shows its time.

**The price.** A full backup that began just before the time can have writes from after it: milliseconds' worth, or more if a shard was down. Before, a point won in that case. The manual says to name an earlier backup then. Recording each part's barrier would close this, but not for the backups that exist.

**Test.** `TestATimeChoosesTheNewestBackupOfEitherKind` in `internal/storage/backup`, which fails with the choice of `a46fcb10`.
