# A restore moved events that the backup had

**Found by** the independent check of the connectors at 41c8fb7b.

**How it showed.** After a restore, the export moves events that the backup has to millrace_lost_events if their instance has expired or been erased, and shows those completed instances as ACTIVE for good.

**Cause.** A 404 for a journal was taken as proof of a loss.

**Fix.** Rows go by their commits. One of an earlier release whose journal is gone stays if it is from before the backup.

**Test.** `TestPostgresKeepsAnErasedInstanceThroughARestore`.

**Cost.** Following a restore needs every shard.
