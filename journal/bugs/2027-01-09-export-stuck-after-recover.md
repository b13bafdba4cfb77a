# The export could not get past an accepted loss

**Found by** the independent check of the connectors at 41c8fb7b.

**How it showed.** After an accepted loss of exported events, the PostgreSQL export with --accept-loss exits on a duplicate key at every start, and cannot get past it.

**Cause.** Lost rows were moved away only after a restore.

**Fix.** Each row has its commit. Those after the last that the shard kept are moved as the cursor goes back. Rows of earlier releases have none, and are moved only when their versions come again.

**Test.** `TestPostgresSetsAsideWhatAShardHasLost`.

**Cost.** The column `commit_number`.
