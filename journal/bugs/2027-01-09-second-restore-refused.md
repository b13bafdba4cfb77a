# The export refused a second restore

**Found by** the independent check of the connectors at 41c8fb7b.

**How it showed.** An export that has followed a restore refuses to follow a second restore of the same cluster's backup.

**Cause.** Only the cluster that was backed up was accepted, and the first restore had replaced its id.

**Fix.** Each cursor keeps the place at which its cluster left the original, and goes back there.

**Test.** `TestPostgresGoesOnAfterARestore`.

**Cost.** Two columns in `millrace_cursors`.
