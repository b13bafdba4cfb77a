# A node with all its data needed the backup to start

**Found by** the independent check of suspected losses at 41c8fb7b.

**How it showed.** Nodes that still had `--restore` exited at their start while S3 was down.

**Cause.** Every start opened the backup, and any error was fatal.

**Fix.** Once the cluster is loaded, the backup serves only to notice flags that ask for another restore. A node that cannot open it in time goes on.

**Test.** `TestAllNodesRestoreTheFoundersPointAndThenNeedItNoMore` in `internal/testing/sim`.

**Cost.** Such a start waits for up to 2 s. A node with an empty disk and the flag still needs the backup.
