# The export kept lost events when a backup was restored under the last release

**Found by** the independent check of the operator's tools at 954f2048. It came with the commit numbers of the exported rows.

**How it showed.** After an upgrade, the backup from before it was restored at cluster version 2. The exporter moved none of the 70 lost events, and then exited with a duplicate key at each start.

**Cause.** A row with a commit number was moved only by that number, and the feed of version 2 does not say which commit was the last to be kept.

**Fix.** If the restored cluster's feed has no provenance, the rows from the backup's time on lose their numbers, and are judged by their times like those of an earlier release.

**Test.** `TestPostgresFollowsAClusterBackToTheLastRelease` in `e2e`.

**Cost.** One more read of the feed after each restore.
