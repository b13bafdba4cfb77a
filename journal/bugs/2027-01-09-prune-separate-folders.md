# A new leader pruned files that young points needed

**Found by** the independent check of the operator's tools at 41c8fb7b.

**How it showed.** Each node had its own `--backup-dir`. After one restart of the catalog's leader, none of nine points restored.

**Cause.** Pruning kept the oldest point that it could list, however young, and deleted all earlier files that this one did not use.

**Fix.** It deletes nothing until a whole point is older than `--backup-keep`.

**Test.** `TestPruningSparesYoungFilesOfPointsThatItCannotSee` in `internal/storage/backup`.

**Cost.** The files of points that failed before the first whole one stay for that long too.
