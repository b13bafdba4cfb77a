# A restore took an older backup in place of a damaged one

**Found by** the independent check of the operator's tools at 41c8fb7b.

**How it showed.** With one damaged byte in a full backup's catalog, or without one part, `verify` and `--restore` took the backup before it and succeeded.

**Cause.** `Choose` dropped every backup with any trouble before it looked at the time.

**Fix.** The choice no longer depends on which backups are sound. A backup whose own catalog cannot be read gets its time from a later backup's catalog. If none has it, it counts as the last of its cluster. `backup list` tells `incomplete`, `damaged` and `unreadable` apart.

**Test.** `TestAnyMissingRecordOrFileStopsTheRestoreOfItsBackup` in `internal/storage/backup`.

**Cost.** If the latest backup has not finished, a restore or `verify` needs the time of an earlier one. A part that was never written looks like one that is lost, because no node writes a list of the parts.
