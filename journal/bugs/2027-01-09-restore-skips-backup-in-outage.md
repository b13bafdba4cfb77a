# An outage of the storage made a restore take an older backup

**Found by** the independent check of the operator's tools at 41c8fb7b.

**How it showed.** After a few seconds of 503 from S3, a node restored the backup before the one that `--restore-at` named.

**Cause.** As in [restore-takes-older-backup](2027-01-09-restore-takes-older-backup.md). Pruning also went on with the first part of a listing that had failed.

**Fix.** The same. A listing that fails now yields no points.

**Test.** `TestNoFaultOfTheStorageMakesARestoreTakeOtherRows` and `TestNoFaultOfTheStorageSpoilsABackupThatIsCalledWhole` in `internal/storage/backup` make each operation of the storage fail, stop half way or stall in turn.

**Cost.** None.
