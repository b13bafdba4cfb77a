# A wiped node of a restored cluster needed the first backup

**Found by** the independent check of the operator's tools at 5e338119. It was a regression from [restore-latest-hangs](2027-01-09-restore-latest-hangs.md).

**How it showed.** The node still had `--restore`, the catalog exceeded 1 MiB, and the backup that the cluster began from was gone. The node exited at every start.

**Cause.** It fetches the catalog in pages, and every part before the change that ends the restore says that the cluster is loading.

**Fix.** A node that cannot open the founder's backup joins without it. It stops only if the catalog is still loading once its cache is known to be up to date (`restore.Origin.Lack`).

**Test.** `TestAWipedNodeOfARestoredClusterDoesNotNeedTheFirstBackup` in `internal/testing/sim`.

**Cost.** A node that really lacks the backup warns at once, and stops a few seconds later than before. If the others finish the restore first, it copies their rows.
